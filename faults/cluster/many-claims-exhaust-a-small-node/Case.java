import fleetwarm.client.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.util.*;

/**
 * Only the client library. A build gets 400 entries of 4,000 claims while cohorts follow and start.
 */
public class Case {
  static FleetKey key;
  static List<Address> nodes;
  static ProcessHandle node;

  public static void main(String[] a) throws Exception {
    key = FleetKey.read(Path.of(a[0]));
    nodes = Address.parseList(a[1]);
    node = ProcessHandle.of(Long.parseLong(System.getProperty("pids").strip())).orElseThrow();
    boolean alive = run("control", 1);
    System.out.println("control, one cohort; the node is alive: " + alive);
    if (!alive) System.exit(2);
    for (int i = 0; i < 3 && alive; i++) alive = run("case" + i, 8);
    System.out.println("8 cohorts follow and 7 start; expected the same, got: " + alive);
    System.exit(alive ? 0 : 10);
  }

  static CacheClient.Config config(String build, String cohort) {
    return new CacheClient.Config(nodes, key, Hash.of(build.getBytes()), cohort);
  }

  static boolean run(String build, int cohorts) throws Exception {
    List<CacheClient> clients = new ArrayList<>();
    for (int i = 0; i < cohorts; i++)
      clients.add(CacheClient.start(config(build, "running" + i), got -> {}));
    try (var seeder = CacheClient.startWithoutReceiving(config(build, "running0"))) {
      for (int e = 0; e < 400 && node.isAlive(); e++) {
        List<byte[]> claims = new ArrayList<>();
        String stem = "a.long.package.name.".repeat(5) + e + ".0.";
        for (int c = 0; c < 4000; c++) claims.add((stem + c).getBytes());
        seeder.publish("r" + e, 1, new byte[100], List.of(claims)).await(10_000);
        for (int i = 1; e == 200 && i < cohorts; i++) {
          clients.add(CacheClient.start(config(build, "starting" + i), got -> {}));
        }
      }
    }
    for (int i = 0; i < 100 && node.isAlive(); i++) Thread.sleep(100);
    clients.forEach(CacheClient::close);
    return node.isAlive();
  }
}
