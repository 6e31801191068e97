import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * One thread runs a long counted loop. Another counts the collections that fit into one lap of it.
 */
public class Stall {
  static volatile int laps;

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
    Thread looper = Thread.ofPlatform().daemon().start(Stall::loop);
    System.out.println(
        collectsWithinALap(looper)
            ? "short pauses"
            : "every thread stood still until the loop ended");
  }

  static void loop() {
    while (true) {
      System.err.println(mix(2_000_000_000));
      laps++;
    }
  }

  static boolean collectsWithinALap(Thread looper) throws InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int lap = 0, collections = 0; laps < 8; lap = laps) {
      long workedNs = threads.getThreadCpuTime(looper.threadId());
      while (threads.getThreadCpuTime(looper.threadId()) - workedNs < 50_000_000) {
        Thread.sleep(5);
      }
      System.gc();
      collections = lap == laps ? collections + 1 : 0;
      System.err.println("collection " + collections + " of lap " + lap);
      if (collections == 6) {
        return true;
      }
    }
    return false;
  }
}
