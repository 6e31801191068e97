/** Sums a long list by recursion, before and after a probe for one of the JDK's internals. */
public class Tree {
  record Node(long amount, Node next) {}

  static long total(Node node) {
    return node == null ? 0 : node.amount + total(node.next);
  }

  static Node listOf(int length) {
    Node list = null;
    for (int i = 0; i < length; i++) {
      list = new Node(i, list);
    }
    return list;
  }

  /** As libraries do that free a buffer at once where the JDK lets them. */
  static boolean hasInternals() {
    try {
      return java.nio.ByteBuffer.allocateDirect(1) instanceof sun.nio.ch.DirectBuffer;
    } catch (IllegalAccessError e) {
      return false;
    }
  }

  static void serve(Node list) {
    try {
      System.out.println("total " + total(list));
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }

  public static void main(String[] args) throws Exception {
    Node few = listOf(20);
    Node many = listOf(16000);
    for (int i = 0; i < 20000; i++) {
      total(few);
    }
    System.in.read();
    Thread.sleep(1000);
    serve(many);
    if (args[0].equals("probe")) {
      System.out.println("has internals: " + hasInternals());
    }
    serve(many);
  }
}
