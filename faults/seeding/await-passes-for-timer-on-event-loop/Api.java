import io.netty.channel.nio.NioEventLoopGroup;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A service that never gets a request. A timer sweeps its cache, on a pool or on Netty's loop. */
public class Api {
  static final Map<Integer, Long> expiries = new ConcurrentHashMap<>();

  static void sweep() {
    long now = System.nanoTime();
    expiries.values().removeIf(at -> at < now);
  }

  public static void main(String[] args) {
    for (int i = 0; i < 500_000; i++) {
      expiries.put(i, Long.MAX_VALUE - i);
    }
    ScheduledExecutorService timer =
        args[0].equals("loop") ? new NioEventLoopGroup(1) : Executors.newScheduledThreadPool(1);
    timer.scheduleWithFixedDelay(Api::sweep, 0, 50, TimeUnit.MILLISECONDS);
  }
}
