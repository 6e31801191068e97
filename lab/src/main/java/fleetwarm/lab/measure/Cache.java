package fleetwarm.lab.measure;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * How to reach a cache.
 *
 * @param addresses as {@code --cache} takes them
 */
public record Cache(String addresses, Path keyFile) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  public List<String> arguments() {
    return List.of("--cache", addresses, "--key-file", keyFile.toString());
  }

  /** The most entries that a node holds, over all builds. */
  public long entries() throws IOException, InterruptedException {
    try (var admin =
        new CacheAdmin(Address.parseList(addresses), FleetKey.read(keyFile), TIMEOUT)) {
      return admin.status().stream()
          .map(CacheAdmin.NodeAnswer::status)
          .filter(Objects::nonNull)
          .mapToLong(status -> status.builds().stream().mapToLong(NodeStatus.Build::entries).sum())
          .max()
          .orElse(0);
    }
  }
}
