/** Signs a chain of records, by a recursion through two methods. */
public class Relay {
  static long walk(Chain.Link link) {
    return link == null ? 0 : Chain.sign(Chain.STATE, link.amount()) + rest(link);
  }

  static long rest(Chain.Link link) {
    return walk(link.next());
  }

  public static void main(String[] args) throws Exception {
    Chain.Link few = Chain.chainOf(10);
    Chain.Link many = Chain.chainOf(Integer.parseInt(args[1]));
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      walk(few);
    }
    System.in.read();
    try {
      System.out.println("signed " + walk(many));
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }
}
