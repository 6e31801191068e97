import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Runs one task on a timer: its real work, or housekeeping. */
public class Timed {
  static final long[] EXPIRIES = LongStream.range(0, 5_000_000).toArray();
  static long total;

  static void takeOrders() {
    try (var orders = Files.lines(Path.of("orders"))) {
      total += orders.mapToLong(Long::parseLong).sum();
    } catch (java.io.IOException e) {
      throw new IllegalStateException(e);
    }
  }

  static void sweep() {
    total += LongStream.of(EXPIRIES).filter(at -> at < System.nanoTime()).count();
  }

  public static void main(String[] args) {
    Runnable task = args[0].equals("orders") ? Timed::takeOrders : Timed::sweep;
    Executors.newScheduledThreadPool(1).scheduleWithFixedDelay(task, 0, 1, TimeUnit.MILLISECONDS);
  }
}
