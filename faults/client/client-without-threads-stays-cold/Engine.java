import fleetwarm.sharing.KeyedCache;

/** Opens its cache while there is no room for a thread's stack of 512 MiB. */
public class Engine {
  public static void main(String[] args) throws Exception {
    String way = args[0];
    boolean isShort = !way.equals("seed") && !way.equals("free");
    if (isShort) {
      ThreadLimit.impose();
    }
    KeyedCache<byte[]> cache = Keyed.open(bytes -> bytes);
    cache.get(way, way::getBytes);
    if (isShort) {
      ThreadLimit.lift();
    }
    for (int i = 0; way.equals("compiles") && i < 20; i++) {
      cache.get("key " + i, way::getBytes);
      if (Keyed.await(cache, "entries_received", 1, 1)) {
        break;
      }
    }
    boolean saved =
        way.equals("compiles")
            ? Keyed.await(cache, "published_saved", 1, 20)
            : cache.save(30_000).isEmpty();
    boolean received = way.equals("seed") || Keyed.await(cache, "entries_received", 1, 20);
    System.out.println("received " + received + ", saved " + saved);
  }
}
