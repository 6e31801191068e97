package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * The secret that a fleet shares. A key file holds one key to a line, as 64 hex digits; blank lines
 * and lines that start with {@code #} are skipped. Requests are sealed with the first key, and any
 * of the keys opens one, so that a fleet can move from an old key to a new one.
 */
public final class FleetKey {
  private static final int KEY_BYTES = 32;
  private static final int MAX_FILE_BYTES = 4_096;

  private final List<byte[]> secrets;

  private FleetKey(List<byte[]> secrets) {
    this.secrets = secrets;
  }

  public static FleetKey generate() {
    byte[] secret = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    return new FleetKey(List.of(secret));
  }

  /**
   * Where the key file is: {@code option} if given, else {@code FLEETWARM_KEY_FILE}, else {@code
   * fleetwarm/fleet.key} in the user's configuration folder.
   */
  public static Path locate(@Nullable String option) {
    String named = option != null ? option : environment("FLEETWARM_KEY_FILE");
    if (named != null) {
      return Path.of(named);
    }
    String config = environment("XDG_CONFIG_HOME");
    if (config != null) {
      return Path.of(config, "fleetwarm", "fleet.key");
    }
    String home = environment("HOME");
    return Path.of(
        home != null ? home : System.getProperty("user.home"), ".config", "fleetwarm", "fleet.key");
  }

  /** Reads a key file. The message of a failure names the file and the cause, never a key. */
  public static FleetKey read(Path file) throws IOException {
    byte[] content;
    try (InputStream in = new FileInputStream(file.toFile())) {
      content = in.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (content.length > MAX_FILE_BYTES) {
      throw new IOException(file + " is no key file: it is longer than 4 KiB");
    }
    List<byte[]> secrets = new ArrayList<>();
    StringTokenizer lines = new StringTokenizer(new String(content, ISO_8859_1), "\r\n");
    while (lines.hasMoreTokens()) {
      String line = lines.nextToken().strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        secrets.add(parse(line, file));
      }
    }
    if (secrets.isEmpty()) {
      throw new IOException(file + " is no key file: it holds no key");
    }
    return new FleetKey(secrets);
  }

  /** Reads a key file, after creating it with a new key if it is missing. */
  public static FleetKey readOrCreate(Path file) throws IOException {
    if (Files.exists(file)) {
      return read(file);
    }
    try {
      return generate().create(file);
    } catch (FileAlreadyExistsException anotherProcessWon) {
      return read(file);
    }
  }

  /**
   * Writes these keys to a new file that only its owner can read. The file appears whole or not at
   * all, and one that exists is never replaced.
   *
   * @throws FileAlreadyExistsException if the file exists
   */
  public FleetKey create(Path file) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling(".");
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder.normalize());
    }
    StringBuilder text = new StringBuilder();
    for (byte[] secret : secrets) {
      text.append(HexFormat.of().formatHex(secret)).append('\n');
    }
    Path draft = Files.createTempFile(folder, "fleet", ".draft"); // Owner-only, as all such files.
    try {
      Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.createLink(file, draft);
    } finally {
      Files.delete(draft);
    }
    return this;
  }

  /** These keys, and after them those of {@code other}. */
  public FleetKey and(FleetKey other) {
    List<byte[]> both = new ArrayList<>(secrets);
    both.addAll(other.secrets);
    return new FleetKey(both);
  }

  /** Whether nodes take publishes and retirements from the holder. */
  public boolean mayPublish() {
    return true;
  }

  List<byte[]> secrets() {
    return secrets;
  }

  private static byte[] parse(String line, Path file) throws IOException {
    boolean valid = line.length() == 2 * KEY_BYTES;
    for (int i = 0; valid && i < line.length(); i++) {
      valid = HexFormat.isHexDigit(line.charAt(i));
    }
    if (!valid) {
      throw new IOException(file + " is no key file: each key must be a line of 64 hex digits");
    }
    return HexFormat.of().parseHex(line);
  }

  private static @Nullable String environment(String name) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? null : value;
  }
}
