package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.CacheAdmin;
import java.io.IOException;
import java.time.Duration;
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
      description = "The nodes. Default: FLEETWARM_CACHE.")
  String cache = "";

  @Mixin KeyOption key = new KeyOption();

  CacheAdmin connect() throws IOException {
    return new CacheAdmin(Address.parseList(cache), key.read(), TIMEOUT);
  }
}
