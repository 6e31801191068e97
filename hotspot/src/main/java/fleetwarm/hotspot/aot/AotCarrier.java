package fleetwarm.hotspot.aot;

import fleetwarm.client.BuildWatch;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.AotBuild;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.UsageException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Publishes an AOT cache or fetches one. The cache is a build of its own, whose entries are its
 * {@link Pieces}. So it is sealed and kept as any code is, and only a key that may publish code can
 * publish it. Each seeder attaches it to its own build.
 */
final class AotCarrier {
  private static final long SAVE_MS = 60_000;

  final String name;
  private final Order order;
  private final CacheClient.Config config;

  /** Reads the key, and only this once, as it may come through a pipe. */
  AotCarrier(Order order, String name) throws IOException {
    this.order = order;
    this.name = name;
    config = config(order, name);
  }

  /** The service whose build it is, or the empty string. */
  String service() {
    return config.key().scope().service();
  }

  void fetch(File draft) throws IOException, InterruptedException {
    try {
      String published = new Delivery().fetch(config, draft.toPath(), copy());
      if (!published.equals(new Launcher(order).sumFile(draft))) {
        throw new IOException("the AOT cache from the cluster is damaged");
      }
      attach(config, order.get("build"));
    } catch (IOException e) {
      throw new IOException("fetched no AOT cache: " + e.getMessage(), e);
    }
  }

  void publish(File cache) throws IOException, InterruptedException {
    try {
      attach(config, order.get("build"));
      publishPieces(config, cache.toPath(), new Launcher(order).sumFile(cache));
    } catch (IOException e) {
      throw new IOException("published no AOT cache: " + e.getMessage(), e);
    }
  }

  /** It runs nothing of the file, so it says at once that it ends, lest a revoke wait for it. */
  void dropIfRevoked() throws IOException, InterruptedException {
    try (BuildWatch watch = new BuildWatch(config, Census.ENDING)) {
      watch.askOnce(copy());
    }
  }

  private AotCopy copy() throws IOException {
    return new AotCopy(order.file("folder"), name, System.err);
  }

  /** A cache of classes is the same for every cohort, and no name may come to mean it. */
  private static CacheClient.Config config(Order order, String name) throws IOException {
    try {
      CacheOptions cache = cacheOptions(order);
      return new CacheClient.Config(cache.addresses(), cache.key(), AotBuild.of(name), "")
          .through(cache.approach());
    } catch (UsageException | IOException e) {
      throw new IOException("fetched no AOT cache: " + e.getMessage(), e);
    }
  }

  private static CacheOptions cacheOptions(Order order) throws UsageException {
    CacheOptions cache = new CacheOptions();
    Arguments arguments = Arguments.ofAgent(order.get("words"));
    for (String option = arguments.skipToOption();
        option != null;
        option = arguments.skipToOption()) {
      var unused = cache.read(option, arguments);
    }
    cache.check();
    if (!cache.namesACache()) {
      throw new UsageException("name the cache, with --cache or FLEETWARM_CACHE");
    }
    return cache;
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
  private static void publishPieces(CacheClient.Config config, Path file, String sum)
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
