package fleetwarm.hotspot.instance;

import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.StatisticsFile;
import fleetwarm.sharing.cli.UsageException;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The options of {@code fleetwarm java}. */
final class Options {
  final CacheOptions cache = new CacheOptions();
  final List<String> publicPatterns = new ArrayList<>();
  volatile boolean seed;
  @Nullable File statsFile;

  Options(List<String> words) throws UsageException {
    List<String> line = new ArrayList<>(words);
    line.addFirst("java");
    Arguments arguments = new Arguments(line.toArray(new String[0]));
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      switch (option) {
        case "--seed" -> seed = true;
        case "--public" -> publicPatterns.add(arguments.value());
        case "--stats" -> statsFile = StatisticsFile.writable(new File(arguments.value()));
        case "--name" -> cache.setName(arguments.value());
        default -> {
          if (!cache.read(option, arguments)) {
            throw arguments.unknownOption();
          }
        }
      }
    }
    arguments.expectEnd();
    cache.check();
  }

  /** A seeder that could save nothing would compile in vain, and say so only at its exit. */
  void seedOnlyIfAble(PrintStream log) {
    try {
      if (seed && !cache.namesACache()) {
        seed = false;
        log.println("fleetwarm: not seeding: name the cache, with --cache or FLEETWARM_CACHE");
      } else if (seed && !cache.key().mayPublish()) {
        seed = false;
        log.println("fleetwarm: not seeding: --seed needs the fleet key, and this is a reader's");
      }
    } catch (IOException noKey) {
      seed = false; // The client says so.
    }
  }
}
