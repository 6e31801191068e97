package fleetwarm.node.cli;

import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that talks to a running cache. It gives its exit status. */
abstract class CacheCommand implements Callable<Integer> {
  @Mixin CacheOptions cache = new CacheOptions();
  @Spec private @Nullable CommandSpec spec;

  /** The parsed words and the streams. */
  final CommandLine commandLine() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
