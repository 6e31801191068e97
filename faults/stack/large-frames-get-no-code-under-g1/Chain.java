/**
 * Walks a long chain on the main thread, by a recursion that has long been hot. Then it starts one
 * thread that does nothing, and walks the chain again.
 */
public class Chain {
  record Link(long amount, Link next) {}

  static long a = 1, b = 2, c = 3, d = 4, e = 5, f = 6, g = 7, h = 8, i = 9, j = 10, k = 11;

  /** It is never inlined. */
  static long far(long v) {
    return v * 31 + 7;
  }

  /** C2's frame is larger than the interpreter's for this method, and smaller than a level's. */
  static long walk(Link link) {
    if (link == null) return 0;
    long v = link.amount;
    v = a + (b ^ (c + (d ^ (e + (f ^ (g + (h ^ (i + (j ^ (k + far(v)))))))))));
    return v + accept(link, v, v);
  }

  static long accept(Link link, long x, long y) {
    return dispatch(link, x, y);
  }

  static long dispatch(Link link, long x, long y) {
    return visit(link, x, y);
  }

  static long visit(Link link, long x, long y) {
    return enter(link, x, y);
  }

  static long enter(Link link, long x, long y) {
    return descend(link, x, y);
  }

  static long descend(Link link, long x, long y) {
    return walk(link.next);
  }

  static Link chainOf(int length) {
    Link chain = null;
    for (int n = 0; n < length; n++) chain = new Link(n, chain);
    return chain;
  }

  static void serve(String when, Link chain) {
    String answer;
    try {
      answer = Long.toString(walk(chain));
    } catch (StackOverflowError overflow) {
      answer = "the stack overflowed";
    }
    System.out.println(when + ": " + answer);
  }

  public static void main(String[] args) throws Exception {
    Link few = chainOf(10);
    Link many = chainOf(Integer.parseInt(args[0]));
    walk(few);
    System.in.read();
    for (int round = 0; round < 20; round++) {
      for (int n = 0; n < 20_000; n++) walk(few);
      Thread.sleep(50);
    }
    serve("before", many);
    (args[1].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform()).start(() -> {}).join();
    serve("after", many);
  }
}
