/** Adds up short lists for a while, and then a long one. A refund counts twice. */
public class Ledger {
  record Item(int amount, Item next) {}

  static int total(Item item) {
    if (item == null) return 0;
    int amount = item.amount;
    if (amount < 0) amount *= 2;
    return amount + total(item.next);
  }

  static Item list(int length, int amount) {
    Item head = null;
    for (int i = 0; i < length; i++) head = new Item(amount, head);
    return head;
  }

  /** Touches the stack's pages, as a thread that has worked for a while has. */
  static int descend(int depth) {
    return depth == 0 ? 0 : 1 + descend(depth - 1);
  }

  public static void main(String[] args) throws Exception {
    descend(9000);
    total(list(2, 1));
    System.in.read();
    Item small = list(20, 1);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) total(small);
    // Long enough for any JVM to have finished compiling.
    Thread.sleep(3000);
    Item large = list(14_000, Integer.parseInt(args[1]));
    try {
      System.out.println("total " + total(large));
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }
}
