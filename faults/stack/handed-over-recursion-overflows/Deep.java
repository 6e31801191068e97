/** Warms a recursion up on short chains, and then walks a long one for so many seconds of work. */
public class Deep {
  static int walk(int[] next, int at) {
    return at == 0 ? 0 : 1 + first.go(next, next[at]);
  }

  /** C2 inlines these by its profile. C1 gives each a frame. */
  interface Step {
    int go(int[] next, int at);
  }

  static Step third = (next, at) -> walk(next, at);
  static Step second = (next, at) -> third.go(next, at);
  static Step first = (next, at) -> second.go(next, at);

  public static void main(String[] args) throws Exception {
    int depth = Integer.parseInt(args[0]);
    int[] next = new int[depth + 1];
    for (int i = 1; i <= depth; i++) next[i] = i - 1;
    walk(next, 20);
    System.in.read();
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 20_000; i++) walk(next, 20);
      Thread.sleep(50);
    }
    long overflows = 0;
    for (long end = System.nanoTime() + Long.parseLong(args[1]) * 1_000_000_000;
        System.nanoTime() < end; ) {
      try {
        walk(next, depth);
      } catch (StackOverflowError e) {
        overflows++;
      }
    }
    System.out.println(overflows == 0 ? "no overflow" : "it overflowed");
    System.err.println(overflows);
  }
}
