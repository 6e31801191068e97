package fleetwarm.hotspot.instance;

import fleetwarm.client.BuildWatch;
import fleetwarm.client.CacheClient;
import fleetwarm.hotspot.aot.AotCopy;
import fleetwarm.sharing.cli.CacheOptions;
import java.io.IOException;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the build of the AOT cache that this JVM has started from. So {@code revoke} counts the
 * JVM, which cannot give those classes up, and the next start no longer finds the file.
 */
final class AotWatch extends Thread {
  private static final String STATE = "runs classes of this AOT cache until it is restarted";

  private final AotCopy file;
  private final CacheOptions cache;
  private volatile @Nullable BuildWatch watch;
  private volatile boolean closed;

  private AotWatch(AotCopy file, CacheOptions cache) {
    super("fleetwarm-aot");
    setDaemon(true);
    this.file = file;
    this.cache = cache;
  }

  /** Returns null if the cluster does not carry that cache. */
  static @Nullable AotWatch begin(CachedJars used, CacheOptions cache, PrintStream log) {
    AotCopy file = AotCopy.of(used.folder, used.key, log);
    if (file == null) {
      return null;
    }
    AotWatch thread = new AotWatch(file, cache);
    try {
      thread.start();
    } catch (OutOfMemoryError noThread) {
      log.println(
          "fleetwarm: no thread to hear of a revoked AOT cache. Raise the limit on threads.");
    }
    return thread;
  }

  @Override
  public void run() {
    try (BuildWatch opened =
        new BuildWatch(
            new CacheClient.Config(cache.addresses(), cache.key(), file.build(), "")
                .through(cache.approach()),
            STATE)) {
      watch = opened;
      if (!closed) {
        opened.follow(file);
      }
    } catch (IOException | OutOfMemoryError e) {
      // The instance's own client tells of a missing key, and a full heap is the service's affair.
    }
  }

  void close() {
    closed = true;
    BuildWatch opened = watch;
    if (opened != null) {
      opened.close();
    }
  }
}
