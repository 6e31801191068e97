import fleetwarm.client.*;
import fleetwarm.protocol.*;
import fleetwarm.sharing.*;
import java.nio.file.*;

/** Compiles args[0] small values, and prints how many ms the close takes. */
public class Engine {
  public static void main(String[] args) throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(System.getenv("FLEETWARM_CACHE")),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(new byte[1]),
            "");
    KeyedCache<byte[]> cache = new KeyedCache<>(config, bytes -> bytes);
    for (int i = 0; i < Integer.parseInt(args[0]); i++) cache.get("key " + i, () -> new byte[100]);
    Thread.sleep(1000);
    long start = ownNs();
    cache.close();
    System.out.println((ownNs() - start) / 1_000_000);
  }

  /** A clock that stands still while this thread is ready to run and other work has the cores. */
  static long ownNs() throws Exception {
    String times = Files.readString(Path.of("/proc/thread-self/schedstat"));
    return System.nanoTime() - Long.parseLong(times.split(" ")[1]);
  }
}
