package fleetwarm.hotspot.aot;

import fleetwarm.client.CacheClient;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Publishes an AOT cache or fetches one, for the launcher. The cache is a build of its own, whose
 * entries are its {@link Pieces}. So it is sealed and kept as any code is, and only a key that may
 * publish code can publish it. Each seeder attaches it to its own build.
 */
public final class AotCarrier {
  private static final long SAVE_MS = 60_000;

  private AotCarrier() {}

  /**
   * Takes what to do, the agent's words, the cache's name, and then: for "fetch" its file and a
   * seeder's fingerprint, which may be empty; for "publish" those and the file's sum; for
   * "drop-if-revoked" its key and its file. All but the first and third come after a "=". A fetch
   * prints the sum that was published.
   */
  public static void main(String[] words) throws InterruptedException {
    String failure = "fetched no AOT cache";
    try {
      Path file = Path.of(words[3].substring(1));
      String other = words[4].substring(1);
      switch (words[0]) {
        case "publish" -> {
          failure = "published no AOT cache";
          attach(config(words), other);
          publish(config(words), file, words[5].substring(1));
        }
        case "fetch" -> {
          System.out.print(new Delivery().fetch(config(words), file));
          attach(config(words), other);
        }
        default -> {
          failure = "the folder keeps its AOT cache, whether or not that is revoked";
          dropIfRevoked(config(words), file, Path.of(other));
        }
      }
    } catch (IOException | UsageException e) {
      System.err.println("fleetwarm: " + failure + ": " + e.getMessage());
      System.exit(1);
    }
    System.out.flush();
    System.exit(0);
  }

  /** A cache of classes is the same for every cohort, and no name may come to mean it. */
  private static CacheClient.Config config(String[] words) throws UsageException, IOException {
    CacheOptions cache = new CacheOptions();
    Arguments arguments = Arguments.ofAgent(words[1].substring(1));
    for (String option = arguments.skipToOption();
        option != null;
        option = arguments.skipToOption()) {
      var unused = cache.read(option, arguments);
    }
    cache.check();
    if (!cache.namesACache()) {
      throw new UsageException("name the cache, with --cache or FLEETWARM_CACHE");
    }
    return new CacheClient.Config(cache.addresses(), cache.key(), Attachment.buildOf(words[2]), "")
        .through(cache.approach());
  }

  private static void dropIfRevoked(CacheClient.Config config, Path key, Path file)
      throws IOException, InterruptedException {
    if (new Delivery().findsRevoked(config)) {
      Files.deleteIfExists(key);
      Files.deleteIfExists(file);
      System.err.println("fleetwarm: deleted " + file + ": it is revoked");
    }
  }

  private static void attach(CacheClient.Config config, String build)
      throws IOException, InterruptedException {
    if (!build.isEmpty()) {
      try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
        client.attachTo(Hash.parse(build));
        save(client);
      }
    }
  }

  /** The contents come last, so whoever gets them can get every piece. */
  private static void publish(CacheClient.Config config, Path file, String sum)
      throws IOException, InterruptedException {
    List<byte[]> pieces = Pieces.cut(file);
    // A pack has the hottest first. So of two seeders' caches, all of the earlier one comes first.
    long hotness = Long.MAX_VALUE / 2 - System.currentTimeMillis() * (Pieces.MOST + 1);
    try (CacheClient client = CacheClient.startWithoutReceiving(config)) {
      for (int i = 0; i < pieces.size(); i++) {
        client.publish(Pieces.name(sum, i), hotness - 1 - i, pieces.get(i), List.of());
        if (i % 8 == 7 || i == pieces.size() - 1) {
          save(client);
        }
      }
      client.publish(Pieces.contents(sum, pieces.size()), hotness, new byte[1], List.of());
      save(client);
    }
    System.err.println("fleetwarm: published the AOT cache, as the build " + config.fingerprint());
  }

  private static void save(CacheClient client) throws IOException, InterruptedException {
    String problem = client.save(SAVE_MS);
    if (!problem.isEmpty()) {
      throw new IOException(problem);
    }
  }
}
