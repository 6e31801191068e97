package fleetwarm.lab.fuzz.program;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of {@code java.lang.System} for guests on the stock JVM, so that many can run in
 * one JVM. {@link StockJvm} loads a copy for each of them.
 */
public final class StockSystem {
  public static final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  public static final PrintStream out = new PrintStream(printed, false, StandardCharsets.UTF_8);
  public static PrintStream err = new PrintStream(OutputStream.nullOutputStream());
  public static Map<String, String> settings = Map.of();

  private StockSystem() {}

  public static @Nullable String getProperty(String name) {
    return settings.get(name);
  }

  public static int identityHashCode(Object value) {
    return System.identityHashCode(value);
  }
}
