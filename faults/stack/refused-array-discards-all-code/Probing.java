/** Sums a long list by recursion, before and after a probe that comes once the input has ended. */
public class Probing {
  static boolean hasInternals() {
    Object buffers = new java.nio.ByteBuffer[0];
    try {
      return buffers instanceof sun.nio.ch.DirectBuffer[];
    } catch (IllegalAccessError e) {
      return false;
    }
  }

  public static void main(String[] args) throws Exception {
    Tree.Node few = Tree.listOf(20);
    Tree.Node many = Tree.listOf(16000);
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      Tree.total(few);
    }
    System.in.read();
    Tree.serve(many);
    if (args[1].equals("probe")) {
      System.out.println("has internals: " + hasInternals());
    }
    Tree.serve(many);
  }
}
