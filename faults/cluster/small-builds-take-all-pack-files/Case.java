import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.net.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Only the client library. Builds of one entry are saved, and then their instances start. */
public class Case {
  static final int COUNT = 300;
  static FleetKey key;
  static List<Address> nodes;

  public static void main(String[] a) throws Exception {
    key = FleetKey.read(Path.of(a[0]));
    nodes = Address.parseList(a[1]);
    System.out.println("control, 300 instances of 50 new builds");
    if (!herd(50)) System.exit(2);
    System.out.println("of 300 builds; expected the same");
    System.exit(herd(COUNT) ? 0 : 10);
  }

  static CacheClient.Config config(int build) {
    return new CacheClient.Config(nodes, key, Hash.of(("b" + build).getBytes()), "");
  }

  static Void fill(int build) throws Exception {
    try (var client = CacheClient.startWithoutReceiving(config(build))) {
      client.publish("r", 1, new byte[100], List.of());
      if (!client.save(60_000).isEmpty()) Runtime.getRuntime().halt(2);
    }
    return null;
  }

  static boolean herd(int builds) throws Exception {
    List<CacheClient> fleet = new ArrayList<>();
    CountDownLatch warm = new CountDownLatch(COUNT);
    try (var pool = Executors.newFixedThreadPool(16)) {
      for (int i = 0; i < builds; i++) {
        int build = i;
        pool.submit(() -> fill(build));
      }
    }
    for (int i = 0; i < COUNT; i++)
      fleet.add(CacheClient.start(config(i % builds), got -> warm.countDown()));
    long start = System.nanoTime();
    Set<String> states = new TreeSet<>();
    do {
      var ready =
          (HttpURLConnection)
              URI.create("http://" + nodes.get(0) + "/ready").toURL().openConnection();
      states.add(
          new String(
                  (ready.getResponseCode() == 200 ? ready.getInputStream() : ready.getErrorStream())
                      .readAllBytes())
              .strip());
    } while (!warm.await(100, TimeUnit.MILLISECONDS) && System.nanoTime() - start < 30e9);
    System.out.printf(
        "  the last pack came after %.1f s; /ready said %s%n",
        (System.nanoTime() - start) / 1e9, states);
    fleet.forEach(CacheClient::close);
    Thread.sleep(1000);
    return states.equals(Set.of("ready"));
  }
}
