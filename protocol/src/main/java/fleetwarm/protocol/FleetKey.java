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
import java.util.Arrays;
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
 * <p>Only nodes need that secret. The file of a seeder holds {@link #forService its service's keys}
 * instead, and that of an instance that only consumes holds {@link #forReaders reader's keys}.
 */
public final class FleetKey {
  public static final String NEEDS_MORE_THAN_A_READER =
      "this needs the fleet key or a service's, and the key is a reader's";

  private static final int KEY_BYTES = 32;
  private static final int MAX_FILE_BYTES = 4_096;

  private static final String READER = "reader";
  private static final String SERVICE = "service";
  private static final String SERVICE_READER = "service-reader";

  /** One key; a fleet key unless it is {@code derived}. */
  record Secret(byte[] bytes, @Nullable DerivedKey derived) {
    Secret(DerivedKey derived) {
      this(derived.secret, derived);
    }

    /** The words before the digits on its line. */
    String kind() {
      if (derived == null) {
        return "";
      }
      return derived.service.isEmpty()
          ? READER
          : (derived.mayPublish ? SERVICE : SERVICE_READER) + " " + derived.service;
    }
  }

  private final List<Secret> secrets;

  /** A key that is listed twice counts once, or its shares of a pack key would cancel. */
  private FleetKey(List<Secret> listed) {
    secrets = new ArrayList<>();
    for (Secret secret : listed) {
      boolean isNew = true;
      for (Secret earlier : secrets) {
        isNew &= !Arrays.equals(earlier.bytes(), secret.bytes());
      }
      if (isNew) {
        secrets.add(secret);
      }
    }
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
      if (!secret.kind().equals(secrets.get(0).kind())) {
        throw new IOException(
            file
                + " is no key file: it holds both "
                + inWords(secrets.get(0))
                + " and "
                + inWords(secret));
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
      DerivedKey derived = secret.derived();
      text.append(
          derived == null
              ? digits
              : secret.kind()
                  + " "
                  + digits
                  + " "
                  + HexFormat.of().formatHex(derived.fleetPublic()));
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
    DerivedKey derived = secrets.get(0).derived();
    return derived == null || derived.mayPublish;
  }

  /** Empty unless it is a service's. Unlike {@link #scope}, this hashes nothing. */
  public String service() {
    DerivedKey derived = secrets.get(0).derived();
    return derived == null ? "" : derived.service;
  }

  /** The builds that nodes let the holder reach. */
  public Scope scope() {
    DerivedKey derived = secrets.get(0).derived();
    return derived == null ? Scope.ALL : derived.scope();
  }

  /**
   * A service's key for each of these, always the same. It publishes, reads and retires that
   * service's builds, reaches no other, and cannot pass for a node. Keys of that very service stay
   * as they are.
   *
   * @throws IllegalArgumentException if the name is not valid, or these are other derived keys
   */
  public FleetKey forService(String service) {
    Scope.checkName(service);
    if (scope().service().equals(service)) {
      return this;
    }
    checkIsFleets();
    List<Secret> derived = new ArrayList<>();
    for (Secret secret : secrets) {
      byte[] fleet = secret.bytes();
      derived.add(new Secret(DerivedKey.readerOf(fleet).ofService(fleet, service).forClients()));
    }
    return new FleetKey(derived);
  }

  /**
   * A reader's key for each of these, always the same. It fetches the entries of this key's
   * service, or those of no service if this is the fleet key. It can neither change the cache nor
   * pass for a node, not even before other holders of that key.
   *
   * @throws IllegalArgumentException if these are a reader's already
   */
  public FleetKey forReaders() {
    if (!mayPublish()) {
      throw new IllegalArgumentException(NEEDS_MORE_THAN_A_READER);
    }
    List<Secret> readers = new ArrayList<>();
    for (Secret secret : secrets) {
      DerivedKey service = secret.derived();
      readers.add(
          new Secret(
              service == null
                  ? DerivedKey.readerOf(secret.bytes()).forClients()
                  : service.reader()));
    }
    return new FleetKey(readers);
  }

  /**
   * These keys, and after them what it takes to answer the holders of derived keys. It is for
   * nodes: a client with it would take a reader's word for a node's.
   *
   * @throws IllegalArgumentException if these are derived keys
   */
  public FleetKey answeringReaders() {
    checkIsFleets();
    List<Secret> all = new ArrayList<>(secrets);
    for (Secret secret : secrets) {
      all.add(new Secret(DerivedKey.readerOf(secret.bytes())));
    }
    return new FleetKey(all);
  }

  /** Of the keys that {@link #answeringReaders} gave: what it takes to answer one service. */
  FleetKey answeringService(String service, int fleetKeys) {
    List<Secret> derived = new ArrayList<>();
    for (int i = 0; i < fleetKeys && fleetKeys + i < secrets.size(); i++) {
      DerivedKey reader = Objects.requireNonNull(secrets.get(fleetKeys + i).derived());
      DerivedKey publisher = reader.ofService(secrets.get(i).bytes(), service);
      derived.add(new Secret(publisher));
      derived.add(new Secret(publisher.reader()));
    }
    return new FleetKey(derived);
  }

  private void checkIsFleets() {
    if (secrets.get(0).derived() != null) {
      throw new IllegalArgumentException(
          "this needs the fleet key, and the key is " + inWords(secrets.get(0)));
    }
  }

  private static String inWords(Secret secret) {
    DerivedKey derived = secret.derived();
    if (derived == null) {
      return "a fleet key";
    }
    return (derived.mayPublish ? "a key" : "a reader's key")
        + (derived.service.isEmpty() ? "" : " of the service " + derived.service);
  }

  List<Secret> secrets() {
    return secrets;
  }

  private static Secret parseLine(String line, File file) throws IOException {
    StringTokenizer words = new StringTokenizer(line);
    String kind = words.nextToken();
    boolean hasService = kind.equals(SERVICE) || kind.equals(SERVICE_READER);
    if (!hasService && !kind.equals(READER)) {
      return new Secret(parse(line, file), null);
    } else if (words.countTokens() != (hasService ? 3 : 2)) {
      String needs = (hasService ? "a name and " : "") + "twice 64 hex digits";
      throw new IOException(file + " is no key file: '" + kind + "' needs " + needs + " after it");
    }
    String service = hasService ? parseName(words.nextToken(), file) : "";
    byte[] secret = parse(words.nextToken(), file);
    byte[] fleetPublic = parse(words.nextToken(), file);
    return new Secret(new DerivedKey(secret, service, kind.equals(SERVICE), fleetPublic));
  }

  private static String parseName(String service, File file) throws IOException {
    try {
      Scope.checkName(service);
      return service;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is no key file: " + e.getMessage(), e);
    }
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
