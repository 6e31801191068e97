package fleetwarm.hotspot.instance;

import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.StatisticsFile;
import fleetwarm.sharing.cli.UsageException;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The options of {@code fleetwarm java}. */
final class Options {
  final CacheOptions cache = new CacheOptions();
  final List<String> publicPatterns = new ArrayList<>();
  boolean seed;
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
}
