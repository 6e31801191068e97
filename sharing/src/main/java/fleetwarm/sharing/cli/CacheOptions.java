package fleetwarm.sharing.cli;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.Bearings;
import fleetwarm.client.CacheClient;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Onlooker;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Traits;
import fleetwarm.protocol.Variables;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The options that say how to reach the cache, with their defaults from the environment. */
public final class CacheOptions {
  private static final int TOOL_TIMEOUT_S = 5;

  private final UnaryOperator<String> environment;
  private String cache;
  private boolean isGiven;
  private String relayText;
  private @Nullable Address relay;
  private volatile @Nullable String keyFile;
  private List<Address> addresses = List.of();
  private String cohort = "";
  private String name = "";
  private final Object keyLock = new Object();
  private volatile boolean isFromAPipe;
  private @Nullable IOException pipesFailure;
  private volatile @Nullable FleetKey lastKey;
  private @Nullable Run seeding;
  private volatile @Nullable Address nearest;
  private @Nullable Bearings bearings;

  public CacheOptions() {
    this(new Variables());
  }

  /** {@code environment} gives a variable's value, or the empty string. */
  public CacheOptions(UnaryOperator<String> environment) {
    this.environment = environment;
    cache = environment.apply("FLEETWARM_CACHE");
    relayText = environment.apply("FLEETWARM_RELAY");
  }

  /** Takes {@code option} and its value, or returns false if it is none of these. */
  public boolean read(String option, Arguments arguments) throws UsageException {
    switch (option) {
      case "--cache" -> {
        cache = arguments.value();
        isGiven = true;
      }
      case "--relay" -> relayText = arguments.value();
      case "--key-file" -> keyFile = arguments.value();
      case "--cohort" -> cohort = arguments.value();
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Checks the values, once all options are read. */
  public void check() throws UsageException {
    try {
      Label.checkBuildName(name);
      if (!cache.isBlank()) {
        addresses = Address.parseList(cache);
        relay = relayText.isBlank() ? null : Address.parseOne(relayText);
        Label.checkCohort(cohort);
      }
    } catch (IllegalArgumentException | MalformedException e) {
      throw new UsageException(String.valueOf(e.getMessage()));
    }
  }

  public List<Address> addresses() {
    return addresses;
  }

  /** Has an instance read from this node first. */
  public void prefer(@Nullable Address node) {
    nearest = node;
  }

  public synchronized Approach approach() {
    if (bearings == null) {
      bearings = new Bearings(addresses);
    }
    return new Approach(nearest, relay, /* isFixed= */ false, bearings);
  }

  /** Whether there was a {@code --cache}, which may be empty. */
  public boolean isGiven() {
    return isGiven;
  }

  public boolean namesACache() {
    return !addresses.isEmpty();
  }

  /** For an instance's {@code --name}, which tools do not take. */
  public void setName(String label) {
    name = label;
  }

  /** For an instance's {@code --seed}: from now on the name means this build. */
  public void startSeeding(Evidence evidence, String program) {
    seeding = evidence.begin(this, program, System.currentTimeMillis());
  }

  /** One that is no id counts as none. {@code await} then tells what is wrong with it. */
  String runOfEnvironment() {
    String id = environment.apply(Run.VARIABLE);
    return Run.isId(id) ? id : "";
  }

  private Run run() {
    return seeding != null ? seeding : Run.ofInstance(name);
  }

  public String name() {
    return name;
  }

  public String cohort() {
    return cohort;
  }

  public File keyFile() {
    return FleetKey.locate(keyFile, environment);
  }

  public void setKeyFile(File file) {
    keyFile = file.getPath();
  }

  public FleetKey key() throws IOException {
    try {
      return readKey(keyFile());
    } catch (IOException e) {
      String advice =
          !Arguments.isUsablePath(String.valueOf(keyFile))
              ? "; " + Arguments.NEEDS_LOCALE
              : ". Name it with --key-file or FLEETWARM_KEY_FILE.";
      throw new IOException("cannot read the fleet key: " + e.getMessage() + advice, e);
    }
  }

  /** A file is read anew, as its key may have been rotated. A pipe can be read only once. */
  private FleetKey readKey(File file) throws IOException {
    synchronized (keyLock) {
      FleetKey key = lastKey;
      if (pipesFailure != null) {
        throw pipesFailure;
      } else if (key != null && (isFromAPipe || !file.isFile())) {
        return key;
      }
      isFromAPipe = file.exists() && !file.isFile() && !file.isDirectory();
      try {
        lastKey = key = FleetKey.read(file);
        return key;
      } catch (IOException e) {
        pipesFailure = isFromAPipe ? e : null;
        throw e;
      }
    }
  }

  /** Whether a cache is named and its key cannot be read. Any thread may call it. */
  public boolean lacksKey() {
    try {
      if (namesACache() && lastKey == null) {
        key();
      }
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  /** The fingerprint under which the cache knows some code, if it can be reached at all. */
  public Hash place(Hash fingerprint) {
    FleetKey key = lacksKey() ? null : lastKey;
    return key == null ? fingerprint : key.scope().place(fingerprint);
  }

  /** An exit must not wait for a pipe that nobody writes to, so this reads only a file. */
  public boolean lacksKeyAtExit() {
    return namesACache() && lastKey == null && (!keyFile().isFile() || lacksKey());
  }

  /** Whether the key's pipe has been tried, and has given none so far. */
  public boolean hasEmptyPipe() {
    return isFromAPipe && lastKey == null;
  }

  public Hash placeAtExit(Hash fingerprint) {
    return lacksKeyAtExit() ? fingerprint : place(fingerprint);
  }

  /** For an instance. Returns null if no cache was named. */
  public @Nullable Callable<CacheClient.Config> config(
      Supplier<Hash> fingerprint, Supplier<Traits> traits) {
    if (addresses.isEmpty()) {
      return null;
    }
    return new Callable<>() {
      @Override
      public CacheClient.Config call() throws IOException {
        FleetKey key = key(); // Before the hash, which may outlast a short run.
        return new CacheClient.Config(
            addresses, key, fingerprint.get(), cohort, name, traits.get(), run(), approach());
      }
    };
  }

  /** For an instance that names a cache. It reads the key. */
  public CacheClient.Config config(Hash fingerprint, Traits traits) throws IOException {
    return new CacheClient.Config(
        addresses, key(), fingerprint, cohort, name, traits, run(), approach());
  }

  /** For a tool that fetches a pack, and must not count as one of the build's instances. */
  public CacheClient.Config onlookerConfig(Hash fingerprint) throws IOException {
    FleetKey key = key();
    FleetKey reader = key.mayPublish() ? key.forReaders() : key;
    // The fleet key reaches a service's build, but its reader does not.
    return new CacheClient.Config(
        addresses,
        reader.scope().admits(place(fingerprint)) ? reader : key,
        fingerprint,
        Onlooker.mark(cohort));
  }

  /** For a tool, which cannot do without the cache. */
  public CacheAdmin admin() throws UsageException, IOException {
    if (addresses.isEmpty()) {
      throw new UsageException("name the cache, with --cache or FLEETWARM_CACHE");
    }
    return CacheAdmin.ofMembers(addresses, key(), Duration.ofSeconds(TOOL_TIMEOUT_S));
  }
}
