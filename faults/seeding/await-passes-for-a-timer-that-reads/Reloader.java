import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A service that never gets a request. With an argument, a timer keeps reloading its settings. */
public class Reloader {
  static long total;

  static void reload() {
    try (var settings = Files.lines(Path.of("settings"))) {
      total = settings.mapToLong(Long::parseLong).sum();
    } catch (java.io.IOException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) {
    Runnable task = args.length > 0 ? Reloader::reload : () -> total++;
    Executors.newScheduledThreadPool(1).scheduleWithFixedDelay(task, 0, 1, TimeUnit.MILLISECONDS);
  }
}
