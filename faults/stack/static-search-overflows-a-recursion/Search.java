import jdk.internal.misc.Unsafe;

/** Sums a long list by recursion, before and after it asks where an unrelated static lies. */
public class Search {
  static final int LIMIT = Integer.parseInt("5");

  static int limit() {
    return LIMIT;
  }

  public static void main(String[] args) throws Exception {
    Tree.Node few = Tree.listOf(20);
    Tree.Node many = Tree.listOf(16000);
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      Tree.total(few);
      limit();
    }
    System.in.read();
    Tree.serve(many);
    if (args[1].equals("search")) {
      Unsafe.getUnsafe().staticFieldOffset(Search.class.getDeclaredField("LIMIT"));
    }
    Tree.serve(many);
  }
}
