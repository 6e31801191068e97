package fleetwarm.app.classpath;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The digest of the engine: every class that an instance itself runs, the runtime, the optimizer,
 * the entry format and ASM among them. Maven computes it, so that a start only has to read it.
 */
public final class EngineDigest {
  private static final String RESOURCE = "fleetwarm/app/classpath/engine.sha256";

  private EngineDigest() {}

  /** Run by Maven, with the engine's class path and the folder of its resources. */
  public static void main(String[] arguments) throws IOException {
    byte[] digest = BuildClasses.read(arguments[0]).codeDigest();
    Files.write(Path.of(arguments[1], RESOURCE), digest);
  }

  static byte[] read() {
    try (InputStream in = EngineDigest.class.getModule().getResourceAsStream(RESOURCE)) {
      if (in == null) {
        throw new IllegalStateException(RESOURCE + " is missing: build fleetwarm with Maven");
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
