package fleetwarm.hotspot.instance;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.hotspot.fingerprint.Declared;
import fleetwarm.hotspot.fingerprint.FileNames;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.wire.Alias;
import fleetwarm.hotspot.wire.Environment;
import fleetwarm.protocol.Traits;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.Evidence;
import fleetwarm.sharing.cli.StatisticsFile;
import fleetwarm.sharing.cli.UsageException;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** The options of {@code fleetwarm java}. */
final class Options {
  final CacheOptions cache = new CacheOptions(new Environment());
  final Evidence evidence = new Evidence();
  final List<String> publicPatterns = new ArrayList<>();
  final Declared files = new Declared(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

  /** Whether this JVM seeds. With {@code --auto-seed}, that is from when it is chosen. */
  volatile boolean seed;

  boolean autoSeed;

  /** Below 0 if the instance is not measured. */
  int controlPercent = -1;

  @Nullable File statsFile;
  @Nullable Address metrics;

  /** The value of {@code --name}. A probe has it in its fingerprint too, but gives it no build. */
  final String release;

  private final String program;
  private @Nullable String unusablePath;

  /** Takes the text of {@link Arguments#ofAgent}, and the main class or jar with its arguments. */
  Options(String words, String program, PrintStream log) throws UsageException {
    this(words, program);
    dropIfForAnotherProgram(log);
    if (statsFile != null && Arguments.isUsablePath(statsFile.getPath())) {
      StatisticsFile.writable(statsFile);
    }
    if (unusablePath != null) {
      throw new UsageException("cannot use " + unusablePath + ": " + Arguments.NEEDS_LOCALE);
    }
    cache.check();
    if ((seed || autoSeed) && !cache.namesACache()) {
      seed = false;
      autoSeed = false;
      log.println("fleetwarm: not seeding: name the cache, with --cache or FLEETWARM_CACHE");
    } else if (!cache.isGiven() && !Environment.has("FLEETWARM_CACHE")) {
      log.println(
          "fleetwarm: starting cold, as no cache is named. Name it with --cache or FLEETWARM_CACHE.");
    } else if (seed) {
      startSeeding(log);
    }
  }

  private Options(String words, String program) throws UsageException {
    this.program = program;
    Arguments arguments = Arguments.ofAgent(words);
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      switch (option) {
        case "--seed" -> seed = true;
        case "--auto-seed" -> autoSeed = true;
        case "--public" -> publicPatterns.add(arguments.value());
        case "--code" -> files.code().add(path(option, arguments.value()));
        case "--plugin-path" -> files.plugins().add(path(option, arguments.value()));
        case "--not-code" -> files.notCode().add(path(option, arguments.value()));
        case "--controls" -> controlPercent = percent(arguments.value());
        case "--metrics" -> metrics = address(arguments.value());
        case "--stats" -> statsFile = new File(arguments.value());
        case "--name" -> cache.setName(arguments.value());
        default -> {
          if (!cache.read(option, arguments) && !evidence.readForJava(option, arguments)) {
            throw arguments.unknownOption();
          }
        }
      }
    }
    arguments.expectEnd();
    release = cache.name();
    evidence.checkForJava();
    autoSeed &= !seed;
    for (File root : files.code()) {
      if (unusablePath == null && !FileNames.canRead(root)) {
        throw new UsageException("--code needs a jar or a folder to read, not '" + root + "'");
      }
    }
  }

  /** Throws if the words are wrong, whatever the variables and the locale are. */
  static void check(String words) throws UsageException {
    String all = "--cache=unused:1;--relay=;".concat(words);
    new Options(all, "").cache.check();
  }

  /** Whether the agent's words, which may be wrong, have {@code --seed} or {@code --auto-seed}. */
  static boolean maySeed(String words) {
    return has(words, "--seed") || has(words, "--auto-seed");
  }

  static boolean has(String words, String flag) {
    return ";".concat(words).concat(";").contains(";".concat(flag).concat(";"));
  }

  void startSeeding(PrintStream log) {
    cache.startSeeding(evidence, program);
    seed = true;
    if (evidence.mayBeAnotherProgram() && !evidence.source().isEmpty()) {
      log.println("fleetwarm: await will fail: options in the environment need --program");
    }
  }

  /** The thread that calls it reads the key and the service's code. */
  Callable<CacheClient.Config> configFor(Fingerprint build) {
    return new Callable<>() {
      @Override
      public CacheClient.Config call() throws IOException {
        return cache.config(build.get(), Traits.of(build.traits()));
      }
    };
  }

  /** An empty one, as from a variable that is not set, would stand for the current folder. */
  private File path(String option, String text) throws UsageException {
    if (text.isEmpty()) {
      throw new UsageException(option + " needs a path");
    }
    File file = FileNames.of(text);
    unusablePath = file != null ? unusablePath : text;
    return file != null ? file : new File(text);
  }

  private static int percent(String text) throws UsageException {
    try {
      int percent = Integer.parseInt(text);
      if (percent >= 0 && percent <= 100) {
        return percent;
      }
    } catch (NumberFormatException e) {
      // As for one that is out of range.
    }
    throw new UsageException("--controls needs a whole number from 0 to 100, not '" + text + "'");
  }

  private static Address address(String text) throws UsageException {
    try {
      return Address.parseList(text).getFirst();
    } catch (IllegalArgumentException e) {
      throw new UsageException("--metrics needs HOST:PORT, not '" + text + "'");
    }
  }

  /** A probe or a build step that inherits the service's variable may take code, but no more. */
  private void dropIfForAnotherProgram(PrintStream log) {
    if (evidence.excludes(program)) {
      if (seed) {
        log.println(
            "fleetwarm: not seeding: --program names another main class, or other arguments. If this is the service, correct it.");
      }
      seed = false;
      autoSeed = false;
      statsFile = null;
      metrics = null;
      cache.setName("");
    }
  }

  /** Call it once, before the key is read. */
  void reachKeyInAnyLocale() {
    try {
      if (!Arguments.isUsablePath(cache.keyFile().getPath())) {
        cache.setKeyFile(Alias.of(cache.keyFile()));
      }
    } catch (IOException noKey) {
      // The client says so.
    }
  }

  /** A seeder that could save nothing would compile in vain, and say so only at its exit. */
  void seedOnlyIfAble(PrintStream log) {
    try {
      if (seed && !cache.key().mayPublish()) {
        seed = false;
        log.println(
            "fleetwarm: not seeding: --seed needs the fleet key or a service's, and this is a reader's");
      }
    } catch (IOException noKey) {
      seed = false; // The client says so.
    }
  }
}
