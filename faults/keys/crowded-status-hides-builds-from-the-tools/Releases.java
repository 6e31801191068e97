import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Saves a release with the attachment that all share, or "between COUNT" builds with many runs. */
public class Releases {
  static final List<Address> NODES = Address.parseList(System.getenv("FLEETWARM_CACHE"));
  static final long NOW_S = System.currentTimeMillis() / 1_000;

  public static void main(String[] args) throws Exception {
    if (args[0].equals("between")) {
      try (ExecutorService pool = Executors.newFixedThreadPool(16)) {
        List<Future<?>> all = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
          String name = "between-" + i;
          all.add(pool.submit(() -> saveWithRuns(name)));
        }
        for (Future<?> each : all) {
          each.get();
        }
      }
    } else {
      Hash build = save(args[0], List.of(new Note(Note.Kind.NAME, args[0], NOW_S)));
      save("aot", List.of(new Note(Note.Kind.ATTACHED, build.toString(), NOW_S)));
    }
  }

  static Hash saveWithRuns(String name) throws Exception {
    List<Note> notes = new ArrayList<>(List.of(new Note(Note.Kind.NAME, name, NOW_S)));
    for (int i = 1; i <= 64; i++) {
      notes.add(new Run(name, "", i, "run-" + i, "", Run.State.SEEDED, "x".repeat(400)).note());
    }
    return save(name, notes);
  }

  /** Saves code and notes, and then uses the build. */
  static Hash save(String name, List<Note> notes) throws Exception {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    var config = new CacheClient.Config(NODES, key, Hash.of(name.getBytes()), "");
    try (CacheClient client = CacheClient.startWithoutReceiving(config);
        CacheAdmin admin = new CacheAdmin(NODES, key, Duration.ofSeconds(30))) {
      client.publish("code", 1, new byte[100], List.of()).await(30_000);
      for (Note note : notes) {
        admin.save(config.fingerprint(), note);
      }
    }
    CountDownLatch booted = new CountDownLatch(1);
    try (CacheClient instance = CacheClient.start(config, entries -> booted.countDown())) {
      if (!booted.await(30, TimeUnit.SECONDS)) {
        throw new IllegalStateException("no code came for " + name);
      }
    }
    return config.fingerprint();
  }
}
