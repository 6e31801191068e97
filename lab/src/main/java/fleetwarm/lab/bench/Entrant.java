package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One kind of start, and one column of a benchmark.
 *
 * @param records where its figures are kept for later commands. Only for a start without fleetwarm.
 */
public record Entrant(String name, Kind kind, Launch launch, @Nullable Path records) {
  static final String WARM = "warm";
  static final String AOT = "AOT";
  static final String WARM_AOT = "warm AOT";

  /** How it warms up. */
  public enum Kind {
    /** It compiles for itself, and so needs a long run. */
    COLD,
    /** Likewise, and it is ended as a user ends a seeder: with SIGTERM. */
    SEEDER,
    WARM
  }

  /** Starts one. */
  public interface Launch {
    Instance on(Cores cores) throws IOException, InterruptedException;
  }

  public Entrant(String name, Kind kind, Launch launch) {
    this(name, kind, launch, null);
  }
}
