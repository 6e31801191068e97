/** Adds up short lists so many times, and then one of the given length. */
public class Chain {
  record Link(int amount, Link next) {}

  static int total(Link link) {
    return link == null ? 0 : link.amount + total(link.next);
  }

  static Link list(int length) {
    Link head = null;
    for (int i = 0; i < length; i++) head = new Link(1, head);
    return head;
  }

  public static void main(String[] args) throws Exception {
    Link small = list(20);
    total(small);
    System.in.read();
    for (int i = Integer.parseInt(args[0]); i > 0; i--) total(small);
    try {
      System.out.println("total " + total(list(Integer.parseInt(args[1]))));
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }
}
