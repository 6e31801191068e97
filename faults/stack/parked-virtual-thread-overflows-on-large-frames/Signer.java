import java.util.concurrent.locks.LockSupport;

/**
 * Signs a long chain by recursion, and waits for a moment at its end, as for a database. The JVM's
 * own compilers fold the keys. Shared code loads them, and keeps them in the frame of walk.
 */
public class Signer {
  record Link(long amount, Link next) {}

  static final long A = key(0), B = key(1), C = key(2), D = key(3), E = key(4), F = key(5);
  static final long G = key(6), H = key(7), I = key(8), J = key(9), K = key(10), L = key(11);
  static final long M = key(12), N = key(13), O = key(14), P = key(15), Q = key(16), R = key(17);
  static final long S = key(18), T = key(19);
  static volatile boolean waits;

  static long key(int number) {
    return Long.getLong("key" + number, number * 7 + 1);
  }

  /** It is never inlined. */
  static long far(long v) {
    if (v == 0 && waits) LockSupport.parkNanos(1_000_000);
    return v * 31 + 7;
  }

  static long sign(long v) {
    return A
        + (B
            ^ (C
                + (D
                    ^ (E
                        + (F
                            ^ (G
                                + (H
                                    ^ (I
                                        + (J
                                            ^ (K
                                                + (L
                                                    ^ (M
                                                        + (N
                                                            ^ (O
                                                                + (P
                                                                    ^ (Q
                                                                        + (R
                                                                            ^ (S
                                                                                + (T
                                                                                    ^ far(
                                                                                        v))))))))))))))))))));
  }

  static long walk(Link link) {
    return link == null ? 0 : sign(link.amount) + walk(link.next);
  }

  static Link chainOf(int length) {
    Link chain = null;
    for (int i = 0; i < length; i++) chain = new Link(i, chain);
    return chain;
  }

  /**
   * Takes the number of short chains that come first, the long one's length, and a kind of thread.
   */
  public static void main(String[] args) throws Exception {
    Link few = chainOf(10);
    Link many = chainOf(Integer.parseInt(args[1]));
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) walk(few);
    System.in.read();
    waits = true;
    Runnable signing =
        () -> {
          try {
            System.out.println("signed " + walk(many));
          } catch (StackOverflowError e) {
            System.out.println(e);
          }
        };
    (args[2].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform()).start(signing).join();
  }
}
