/** One thread runs a long counted loop. Another asks for a collection, and times it. */
public class Stall {
  static long mix(int rounds) {
    long state = 1;
    for (int i = 0; i < rounds; i++) {
      state = state * 6364136223846793005L + i;
      state ^= state >>> 29;
    }
    return state;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      mix(100);
    }
    System.in.read();
    if (args.length > 1) {
      return;
    }
    Thread.ofPlatform().daemon().start(() -> System.err.println(mix(2_000_000_000)));
    Thread.sleep(300);
    long start = System.nanoTime();
    System.gc();
    long pauseMs = (System.nanoTime() - start) / 1_000_000;
    System.err.println("the collection took " + pauseMs + " ms");
    System.out.println(
        pauseMs < 1000 ? "a short pause" : "every thread stood still for over a second");
  }
}
