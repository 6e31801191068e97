package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.StringTokenizer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The secret that a fleet shares. A key file holds one key to a line, as 64 hex digits; blank lines
 * and lines that start with {@code #} are skipped. Requests are sealed with the first key, and any
 * of the keys opens one, so that a fleet can move from an old key to a new one.
 *
 * <p>The file of an instance that only consumes holds {@link #forReaders reader's keys} instead.
 */
public final class FleetKey {
  private static final int KEY_BYTES = 32;
  private static final int MAX_FILE_BYTES = 4_096;

  private static final String READER = "reader ";

  /** One key; a fleet key unless it has a {@code reader}. */
  record Secret(byte[] bytes, @Nullable ReaderKey reader) {}

  private final List<Secret> secrets;

  private FleetKey(List<Secret> secrets) {
    this.secrets = secrets;
  }

  public static FleetKey generate() {
    return of(randomSecret());
  }

  static FleetKey of(byte[] secret) {
    return new FleetKey(List.of(new Secret(secret, null)));
  }

  static byte[] randomSecret() {
    return Crypto.current().random(KEY_BYTES);
  }

  /**
   * Where the key file is: {@code option} if given, else {@code FLEETWARM_KEY_FILE}, else {@code
   * fleetwarm/fleet.key} in the user's configuration folder.
   */
  public static Path locate(@Nullable String option) {
    return locate(option, new Variables()).toPath();
  }

  /** Does the same with a source of environment variables, which gives "" for one that is unset. */
  public static File locate(@Nullable String option, UnaryOperator<String> environment) {
    String named = option != null ? option : environment.apply("FLEETWARM_KEY_FILE");
    if (option != null || !named.isEmpty()) {
      return new File(named);
    }
    String config = environment.apply("XDG_CONFIG_HOME");
    if (config.isEmpty()) {
      String home = environment.apply("HOME");
      config = (home.isEmpty() ? System.getProperty("user.home") : home) + "/.config";
    }
    return new File(config, "fleetwarm/fleet.key");
  }

  /** Reads a key file. The message of a failure names the file and the cause, never a key. */
  public static FleetKey read(Path file) throws IOException {
    return read(file.toFile());
  }

  /** Does the same, and starts nothing of {@code java.nio.file}. */
  public static FleetKey read(File file) throws IOException {
    byte[] content;
    try (InputStream in = new FileInputStream(file)) {
      content = in.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (content.length > MAX_FILE_BYTES) {
      throw new IOException(file + " is no key file: it is longer than 4 KiB");
    }
    List<Secret> secrets = new ArrayList<>();
    StringTokenizer lines = new StringTokenizer(new String(content, ISO_8859_1), "\r\n");
    while (lines.hasMoreTokens()) {
      String line = lines.nextToken().strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        secrets.add(parseLine(line, file));
      }
    }
    if (secrets.isEmpty()) {
      throw new IOException(file + " is no key file: it holds no key");
    }
    for (Secret secret : secrets) {
      if ((secret.reader() == null) != (secrets.get(0).reader() == null)) {
        throw new IOException(file + " is no key file: it holds both fleet keys and readers' keys");
      }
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
    for (Secret secret : secrets) {
      String digits = HexFormat.of().formatHex(secret.bytes());
      ReaderKey reader = secret.reader();
      text.append(
          reader == null
              ? digits
              : READER + digits + " " + HexFormat.of().formatHex(reader.fleetPublic()));
      text.append('\n');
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
    List<Secret> both = new ArrayList<>(secrets);
    both.addAll(other.secrets);
    return new FleetKey(both);
  }

  /** Whether nodes take publishes and retirements from the holder. */
  public boolean mayPublish() {
    return secrets.get(0).reader() == null;
  }

  /**
   * A reader's key for each of these, always the same. It fetches entries, and can neither change
   * the cache nor pass for a node, not even before other holders of that key.
   *
   * @throws IllegalArgumentException if these are a reader's already
   */
  public FleetKey forReaders() {
    List<Secret> readers = new ArrayList<>();
    for (Secret derived : derive()) {
      ReaderKey whole = Objects.requireNonNull(derived.reader());
      readers.add(new Secret(whole.secret, new ReaderKey(whole.secret, whole.fleetPublic())));
    }
    return new FleetKey(readers);
  }

  /**
   * These keys, and after them what it takes to answer their readers. It is for nodes: a client
   * with it would take a reader's word for a node's.
   *
   * @throws IllegalArgumentException if these are a reader's
   */
  public FleetKey answeringReaders() {
    return and(new FleetKey(derive()));
  }

  private List<Secret> derive() {
    if (!mayPublish()) {
      throw new IllegalArgumentException("this needs the fleet key, and the key is a reader's");
    }
    List<Secret> derived = new ArrayList<>();
    for (Secret secret : secrets) {
      ReaderKey reader = new ReaderKey(secret.bytes());
      derived.add(new Secret(reader.secret, reader));
    }
    return derived;
  }

  List<Secret> secrets() {
    return secrets;
  }

  private static Secret parseLine(String line, File file) throws IOException {
    if (!line.startsWith(READER)) {
      return new Secret(parse(line, file), null);
    }
    StringTokenizer words = new StringTokenizer(line.substring(READER.length()));
    if (words.countTokens() != 2) {
      throw new IOException(file + " is no key file: 'reader' needs twice 64 hex digits after it");
    }
    byte[] secret = parse(words.nextToken(), file);
    return new Secret(secret, new ReaderKey(secret, parse(words.nextToken(), file)));
  }

  private static byte[] parse(String line, File file) throws IOException {
    boolean valid = line.length() == 2 * KEY_BYTES;
    for (int i = 0; valid && i < line.length(); i++) {
      valid = HexFormat.isHexDigit(line.charAt(i));
    }
    if (!valid) {
      throw new IOException(file + " is no key file: each key must be a line of 64 hex digits");
    }
    return HexFormat.of().parseHex(line);
  }
}
