import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A service with an instance main, as Java 25 has them. Its boot builds a table, and fails. */
public class Shop {
  private final long table = table();
  private final String early = Boolean.getBoolean("early") ? settings() : null;

  Shop() throws IOException {}

  void main() throws IOException {
    System.out.println("serving " + table + early + settings());
  }

  private static String settings() throws IOException {
    return Files.readString(Path.of("missing.conf"));
  }

  private static long table() {
    long hash = 1;
    for (int i = 0; i < 500_000_000; i++) {
      hash = step(hash, i);
    }
    return hash;
  }

  private static long step(long hash, int i) {
    return (hash ^ i) * 0x9E3779B97F4A7C15L >>> 3;
  }
}
