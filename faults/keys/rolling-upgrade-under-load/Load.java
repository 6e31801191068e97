import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Publishes and follows without a break, with the client of whichever release it runs on. Both
 * releases use one build. For each line of input it checks all that it has saved.
 */
public class Load {
  static final Hash BUILD = Hash.of(new byte[1]);
  static final List<Address> NODES = Address.parseList(System.getenv("FLEETWARM_CACHE"));
  static final Map<String, Hash> saved = new ConcurrentHashMap<>();

  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    for (int i = 0; i < 2; i++) {
      String prefix = args[0] + i + "-";
      Thread.ofPlatform().daemon().start(() -> publish(key, prefix));
    }
    Set<String> followed = ConcurrentHashMap.newKeySet();
    follow(key.forReaders(), followed);
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); in.nextLine()) {
      int before = saved.size();
      await("more saves", () -> saved.size() >= before + 50);
      Map<String, Hash> due = Map.copyOf(saved);
      await("the feed", () -> followed.containsAll(due.keySet()));
      for (FleetKey each : List.of(key, key.forReaders())) {
        Set<String> booted = ConcurrentHashMap.newKeySet();
        try (CacheClient instance = follow(each, booted)) {
          await("a boot", () -> booted.containsAll(due.keySet()));
        }
      }
      fetchSome(key, new ArrayList<>(due.values()));
      System.out.println("whole");
    }
  }

  static void publish(FleetKey key, String prefix) {
    var client = CacheClient.startWithoutReceiving(new CacheClient.Config(NODES, key, BUILD, ""));
    try {
      for (int i = 0; ; i++) {
        Publication sent = client.publish(prefix + i, i, codeOf(prefix + i), List.of());
        check(sent.await(120_000) == Publication.State.SAVED, "a publish was not saved");
        saved.put(prefix + i, sent.entry().name());
        Thread.sleep(10);
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  static CacheClient follow(FleetKey key, Set<String> routines) {
    return CacheClient.start(
        new CacheClient.Config(NODES, key, BUILD, ""),
        entries -> {
          for (Received entry : entries) {
            byte[] code = entry.code().raw(entry.code().remaining());
            check(Arrays.equals(code, codeOf(entry.routine())), "an entry has other code");
            routines.add(entry.routine());
          }
        });
  }

  static void fetchSome(FleetKey key, List<Hash> names) throws Exception {
    try (CacheAdmin admin = new CacheAdmin(NODES, key, Duration.ofSeconds(120))) {
      for (Hash name : names.subList(0, 20)) {
        check(admin.fetch(BUILD, name).entries().size() == 1, "a saved entry is absent");
      }
    }
  }

  static byte[] codeOf(String routine) {
    byte[] code = new byte[2_000];
    new Random(routine.hashCode()).nextBytes(code);
    return code;
  }

  static void await(String what, Callable<Boolean> done) throws Exception {
    for (int tries = 0; !done.call(); tries++) {
      check(tries < 6_000, "waited in vain for " + what);
      Thread.sleep(20);
    }
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      System.out.println(otherwise);
      Runtime.getRuntime().halt(1);
    }
  }
}
