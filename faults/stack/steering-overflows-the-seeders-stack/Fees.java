/** Adds up a list by recursion, with a fee from a setting or a constant one. */
public class Fees {
  static final int FEE = Integer.getInteger("fee", 2);

  record Item(Item next) {}

  static int withSetting(Item item) {
    return item == null ? 0 : withSetting(item.next) + FEE;
  }

  static int withConstant(Item item) {
    return item == null ? 0 : withConstant(item.next) + 2;
  }

  static Item list(int length) {
    Item head = null;
    for (int i = 0; i < length; i++) head = new Item(head);
    return head;
  }

  static int total(Item item, boolean setting) {
    return setting ? withSetting(item) : withConstant(item);
  }

  public static void main(String[] args) throws Exception {
    boolean setting = args[0].equals("setting");
    // Until the seeder is up.
    Thread.sleep(6000);
    Item small = list(20), large = list(14_000);
    for (int i = 0; i < 100; i++) total(small, setting);
    // Long enough for C1.
    Thread.sleep(2000);
    boolean overflowed = false;
    for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {
      try {
        total(large, setting);
      } catch (StackOverflowError e) {
        overflowed = true;
      }
    }
    System.out.println(
        overflowed ? "some requests overflowed the stack" : "all requests were answered");
  }
}
