package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Notebook;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Gives warm starts on the stock JVM their cache. The disk of the node that a seeder has filled is
 * kept in the workspace, for later commands with the same fleetwarm, JDK, options and service.
 */
final class SeededCaches {
  @Option(
      names = "--reseed",
      description = "Seed anew, though an earlier command has kept a cache.")
  boolean reseed;

  @Option(names = "--cache", paramLabel = "HOST:PORT,...", description = "Use these nodes.")
  @Nullable String addresses;

  @Option(names = "--key-file", description = "Their fleet key.")
  @Nullable String keyFile;

  @Option(names = "--no-seed", description = "They hold this build already.")
  boolean seeded;

  void check() {
    if (seeded && addresses == null) {
      throw new LabException("--no-seed needs --cache");
    }
  }

  Cache open(StockSubject subject, Notebook notebook, Cores cores, Patience patience)
      throws IOException, InterruptedException {
    if (addresses != null) {
      Cache given = new Cache(addresses, FleetKey.locate(keyFile));
      return seeded ? given : Bench.seed(subject, cores, given, patience);
    }
    Scratch scratch = subject.jvm().scratch();
    Jvm seeder = subject.jvm().withOptions(subject.fleetwarmOptions());
    Path kept = notebook.place("cache-" + version(), seeder, subject.training().job());
    if (reseed) {
      Folders.delete(kept);
    }
    Workspace.keepFolder(
        kept,
        draft -> {
          Nodes nodes = Nodes.resume(scratch, draft);
          Bench.seed(subject, cores, nodes.cache(), patience);
          nodes.endInto(draft);
        });
    Cache cache = Nodes.resume(scratch, kept).cache();
    System.out.printf("The cache has %,d entries, from %s%n", cache.entries(), kept);
    return cache;
  }

  /** A digest of all that {@code fleetwarm java} runs. */
  static String version() throws IOException {
    Path script = Path.of(Launcher.script());
    List<byte[]> files = new ArrayList<>(Folders.read(script.resolveSibling("conf")).values());
    files.addAll(Folders.read(script.resolveSibling("lib/hotspot")).values());
    return Workspace.digest(files);
  }
}
