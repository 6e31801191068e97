/** A loop from MAX_VALUE down to MAX_VALUE has one round. */
public class Countdown {
  static long ofInts(int from, int to) {
    long hash = 0;
    for (int i = from; i >= to; i--) {
      hash = hash * 31 + i;
    }
    return hash;
  }

  static long ofLongs(long from, long to) {
    long hash = 0;
    for (long i = from; i >= to; i--) {
      hash = hash * 31 + i;
    }
    return hash;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      ofInts(i + i % 16, i);
      ofLongs(i + i % 16, i);
    }
    System.in.read();
    if (args.length > 1) {
      return;
    }
    System.out.println(ofInts(Integer.MAX_VALUE, Integer.MAX_VALUE));
    Thread worker =
        Thread.ofPlatform().daemon().start(() -> ofLongs(Long.MAX_VALUE, Long.MAX_VALUE));
    worker.join(3000);
    System.out.println(worker.isAlive() ? "the long loop hangs" : "the long loop ends");
  }
}
