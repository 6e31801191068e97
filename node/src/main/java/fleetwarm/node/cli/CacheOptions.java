package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cache a tool talks to. */
final class CacheOptions {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  @Option(
      names = "--cache",
      paramLabel = "HOST:PORT,...",
      required = true,
      defaultValue = "${env:FLEETWARM_CACHE}",
      description = "Some or all of the nodes. Default: FLEETWARM_CACHE.")
  String cache = "";

  @Mixin KeyOption key = new KeyOption();

  @Option(
      names = "--service",
      paramLabel = "NAME",
      description = "With the fleet key: see only this service's builds, as its own key would.")
  @Nullable String service;

  CacheAdmin connect() throws IOException {
    List<Address> addresses = Address.parseList(cache);
    return CacheAdmin.ofMembers(addresses, usedKey(), TIMEOUT);
  }

  FleetKey usedKey() throws IOException {
    return service == null ? key.read() : key.read().forService(service);
  }
}
