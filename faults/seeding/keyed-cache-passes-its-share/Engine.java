import fleetwarm.sharing.KeyedCache;
import java.util.Arrays;
import java.util.Map;

/** Gets 120 values of 100 kB. A reader first looks at what the pack has left in its memory. */
public class Engine {
  public static void main(String[] args) throws Exception {
    KeyedCache<Integer> cache = Keyed.open(Arrays::hashCode);
    if (!Keyed.await(cache, "pack_fetch_ms", Double.MIN_VALUE, 60)) {
      throw new IllegalStateException("no pack came");
    }
    Map<String, Number> booted = cache.statistics();
    boolean right = true;
    for (int i = 0; i < 120; i++) {
      byte[] code = Keyed.noise("key " + i, 100_000);
      right &= cache.get("key " + i, () -> code) == Arrays.hashCode(code);
    }
    if (args[0].equals("seed") && !cache.save(60_000).isEmpty()) {
      throw new IllegalStateException("not saved");
    }
    // Keys may take half as much again as the code.
    long mostBytes = booted.get("entries_held_bytes").longValue() * 3 / 2;
    System.out.printf(
        "within its share %s, left out %s, right %s%n",
        mostBytes <= Runtime.getRuntime().maxMemory() / 8,
        booted.get("entries_left").longValue() > 0,
        right);
  }
}
