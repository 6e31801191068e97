import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.Deflater;

/** Exits in the given way, while its workers use JNI's critical regions and start more threads. */
public class Leaver {
  static volatile long lastHookNs;

  static int tally(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < 3_000_000; i++) {
      tally(i);
    }
    Files.createFile(Path.of("scratch")).toFile().deleteOnExit();
    Thread.ofPlatform().daemon().start(Leaver::compress);
    Thread.ofPlatform().daemon().start(Leaver::relay);
    Thread.ofVirtual().start(Leaver::watch);
    Runtime.getRuntime().addShutdownHook(new Thread(Leaver::drain));
    switch (args[0]) {
      case "exit" -> System.exit(0);
      case "virtual" -> Thread.ofVirtual().start(() -> System.exit(3)).join();
      case "signal" -> {
        new ProcessBuilder("sh", "-c", "kill $PPID").start();
        Thread.sleep(Long.MAX_VALUE);
      }
      default -> {}
    }
  }

  /** The service's own hook must run to its end, with the help of another thread. */
  static void drain() {
    Thread helper = Thread.ofPlatform().start(() -> pause(300));
    while (helper.isAlive()) {
      pause(10);
    }
    System.out.println("drained");
    lastHookNs = System.nanoTime();
  }

  static void compress() {
    byte[] bytes = new byte[1 << 18];
    new Random(1).nextBytes(bytes);
    while (true) {
      Deflater deflater = new Deflater();
      try {
        deflater.setInput(bytes);
        deflater.finish();
        deflater.deflate(new byte[2 * bytes.length]);
      } finally {
        deflater.end();
      }
      look();
    }
  }

  static void relay() {
    pause(5);
    look();
    Thread.ofPlatform().daemon().start(Leaver::relay);
  }

  static void watch() {
    while (true) {
      pause(5);
      look();
    }
  }

  /** A seeder with a dead cache waits for 3 s after a signal, and else for 20 s. */
  static void look() {
    if (lastHookNs != 0 && System.nanoTime() - lastHookNs > 2_000_000_000L) {
      new File("late").mkdir();
    }
  }

  static void pause(int ms) {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
