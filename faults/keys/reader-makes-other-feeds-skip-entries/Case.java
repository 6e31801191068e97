import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.codec.*;
import fleetwarm.protocol.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** An ordinary follower loses its node, and goes on at another after 20 entries were saved. */
public class Case {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static FleetKey key;
  static List<Address> nodes, alive;

  public static void main(String[] a) throws Exception {
    key = FleetKey.read(Path.of(a[0])).forService("pay");
    nodes = Address.parseList(a[1]);
    alive = new ArrayList<>(nodes);
    long control = run("control", false);
    System.out.println("control; expected the 20 saved entries in the feed, got " + control);
    if (control != 20) System.exit(2);
    long got = run("case", true);
    System.out.println("after another reader's odd poll; expected 20, got " + got);
    System.exit(got == 20 ? 0 : 10);
  }

  static long run(String name, boolean isDisturbed) throws Exception {
    var config = new CacheClient.Config(nodes, key, Hash.of(name.getBytes()), "");
    Hash build = config.fingerprint();
    Set<String> routines = ConcurrentHashMap.newKeySet();
    Semaphore booted = new Semaphore(0), goOn = new Semaphore(0);
    save(config, "old");
    Receiver receiver =
        new Receiver() {
          public void received(List<Received> got) {
            got.forEach(entry -> routines.add(entry.routine()));
          }

          public void booted() {
            booted.release();
            goOn.acquireUninterruptibly();
          }
        };
    try (var follower =
        CacheClient.start(
            new CacheClient.Config(nodes, key.forReaders(), build, "web"), receiver)) {
      booted.acquire();
      killANodeThatServes(build);
      save(config, "new");
      for (Address node : isDisturbed ? alive : List.<Address>of()) {
        ByteReader in = new ByteReader(poll(node, build, Cursor.START));
        long members = in.unsigned();
        ByteWriter odd = new ByteWriter().unsigned(members);
        for (int i = 0; i < members; i++, in.unsigned()) odd.unsigned(in.unsigned()).unsigned(-5);
        poll(node, build, new Cursor(0, odd.toByteArray()));
      }
      goOn.release();
      Thread.sleep(3000);
      save(config, "later");
      Thread.sleep(5000);
      if (!routines.contains("later0")) System.exit(2);
    }
    return routines.stream().filter(routine -> routine.startsWith("new")).count();
  }

  static void killANodeThatServes(Hash build) throws Exception {
    try (var admin = new CacheAdmin(nodes, key, Duration.ofSeconds(3))) {
      for (Address node : alive) {
        if (admin.census(List.of(node)).get(0).groups().stream()
            .anyMatch(g -> g.fingerprint().equals(build))) {
          String pid = System.getProperty("pids").strip().split(" ")[nodes.indexOf(node)];
          ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly();
          alive.remove(node);
          return;
        }
      }
    }
    System.exit(2);
  }

  static void save(CacheClient.Config config, String prefix) throws Exception {
    try (var seeder = CacheClient.startWithoutReceiving(config)) {
      for (int i = 0; i < 20; i++) seeder.publish(prefix + i, 1, new byte[] {1}, List.of());
      if (!seeder.save(10_000).isEmpty()) System.exit(2);
    }
    Thread.sleep(1500);
  }

  static byte[] poll(Address node, Hash build, Cursor cursor) throws Exception {
    var out =
        new Outgoing(
            new Sealer(key.forReaders()), 0, new Request.Follow(build, "web", cursor, 200));
    var post =
        HttpRequest.newBuilder(URI.create("http://" + node + Request.PATH))
            .POST(HttpRequest.BodyPublishers.ofByteArray(out.body()));
    var response = HTTP.send(post.build(), HttpResponse.BodyHandlers.ofByteArray());
    byte[] body = response.body();
    return response.statusCode() == 200
            && out.openAnswer(Arrays.copyOf(body, Sealer.frameLength(body)))
                instanceof Answer.Segments head
        ? head.position()
        : cursor.position();
  }
}
