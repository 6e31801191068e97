import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** "fill BUILDS ENTRIES" saves them. "probe" starts an instance and a fetch four times a second. */
public class Load {
  static final List<Address> NODES = Address.parseList(System.getenv("FLEETWARM_CACHE"));
  static FleetKey key;

  public static void main(String[] a) throws Exception {
    key = FleetKey.read(FleetKey.locate(null));
    if (a[0].equals("fill")) {
      try (var pool = Executors.newFixedThreadPool(3)) {
        for (int b = 0; b < Integer.parseInt(a[1]); b++) {
          String build = "b" + b;
          pool.submit(() -> fill(build, Integer.parseInt(a[2])));
        }
      }
      return;
    }
    Hash name = fill("probe", 20);
    System.out.println("probing");
    for (int i = 0; i < 2400; i++, Thread.sleep(250)) {
      time("start", Load::boot);
      time("fetch", () -> fetch(name));
    }
  }

  static CacheClient.Config config(String build) {
    return new CacheClient.Config(NODES, key, Hash.of(build.getBytes()), "");
  }

  static Hash fill(String build, int entries) throws Exception {
    try (var client = CacheClient.startWithoutReceiving(config(build))) {
      Publication last = null;
      for (int i = 0; i < entries; i++) last = client.publish("r" + i, 1, new byte[8], List.of());
      if (!client.save(120_000).isEmpty()) Runtime.getRuntime().halt(2);
      return last.entry().name();
    }
  }

  static boolean boot() throws Exception {
    var all = new CountDownLatch(20);
    try (var client =
        CacheClient.start(config("probe"), got -> got.forEach(e -> all.countDown()))) {
      return all.await(90, TimeUnit.SECONDS);
    }
  }

  static boolean fetch(Hash name) throws Exception {
    try (var admin = CacheAdmin.ofMembers(NODES, key, Duration.ofSeconds(90))) {
      return admin.fetch(config("probe").fingerprint(), name).entries().size() == 1;
    }
  }

  static void time(String what, Callable<Boolean> read) {
    new Thread(
            () -> {
              long start = System.currentTimeMillis();
              boolean right = false;
              try {
                right = read.call();
              } catch (Exception failed) {
                // It counts as wrong.
              }
              System.out.println(
                  what + " " + start + " " + (System.currentTimeMillis() - start) + " " + right);
            })
        .start();
  }
}
