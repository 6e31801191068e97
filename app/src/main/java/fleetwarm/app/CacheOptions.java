package fleetwarm.app;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The options that say how to reach the cache, with their defaults from the environment. */
final class CacheOptions {
  private @Nullable String cache = System.getenv("FLEETWARM_CACHE");
  private @Nullable String keyFile;
  private List<Address> addresses = List.of();
  private String cohort = "";

  /** Takes {@code option} and its value, or returns false if it is none of these. */
  boolean read(String option, Arguments arguments) throws UsageException {
    switch (option) {
      case "--cache" -> cache = arguments.value();
      case "--key-file" -> keyFile = arguments.value();
      case "--cohort" -> cohort = arguments.value();
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Checks the values, once all options are read. */
  void check() throws UsageException {
    try {
      if (cache != null && !cache.isBlank()) {
        addresses = Address.parseList(cache);
        Label.checkCohort(cohort);
      }
    } catch (IllegalArgumentException | MalformedException e) {
      throw new UsageException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns null if the instance is to run cache-free. */
  CacheClient.@Nullable Config config(Supplier<Hash> fingerprint) {
    if (addresses.isEmpty()) {
      return null;
    }
    try {
      FleetKey key = FleetKey.read(FleetKey.locate(keyFile));
      return new CacheClient.Config(addresses, key, fingerprint.get(), cohort);
    } catch (IOException e) {
      System.err.println(
          "fleetwarm: running without the cache, for want of the fleet key: "
              + e.getMessage()
              + ". Name the key with --key-file or FLEETWARM_KEY_FILE.");
      return null;
    }
  }
}
