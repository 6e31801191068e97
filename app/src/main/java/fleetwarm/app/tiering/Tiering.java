package fleetwarm.app.tiering;

import fleetwarm.client.CacheClient;
import fleetwarm.runtime.Guest;
import java.io.PrintStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The place where tiering meets the instance. It optimizes nothing yet. */
public final class Tiering {
  private Tiering() {}

  public static Tiering start(
      Guest guest, CacheClient.@Nullable Config cache, Runnable wake, PrintStream log) {
    return new Tiering();
  }

  public boolean work() {
    return false;
  }

  public Map<String, Number> statistics() {
    return Map.of();
  }

  public void close() {}
}
