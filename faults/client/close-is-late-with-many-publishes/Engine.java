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
    Times.now(); // Loads its classes.
    Thread.sleep(1000);
    Times before = Times.now();
    cache.close();
    Times after = Times.now();
    // A wait for a core is the machine's load, as far as our other threads cannot have caused it.
    long loadNs = (after.waitNs - before.waitNs) - (after.othersNs - before.othersNs);
    System.out.println((after.clockNs - before.clockNs - Math.max(0, loadNs)) / 1_000_000);
  }

  /** The clock, this thread's waits for a core, and the CPU time of the process's other threads. */
  record Times(long clockNs, long waitNs, long othersNs) {
    static Times now() throws Exception {
      long allNs = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
      String[] own = Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ");
      return new Times(System.nanoTime(), Long.parseLong(own[1]), allNs - Long.parseLong(own[0]));
    }
  }
}
