package fleetwarm.node.cli;

import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command finds the fleet key. */
final class KeyOption {
  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description =
          "The fleet key, or a key derived from it. Default: FLEETWARM_KEY_FILE, else fleetwarm/fleet.key in"
              + " XDG_CONFIG_HOME or ~/.config.")
  @Nullable String file;

  /** A pipe gives its key only once. */
  private @Nullable FleetKey key;

  Path path() {
    return FleetKey.locate(file);
  }

  FleetKey read() throws IOException {
    if (key != null) {
      return key;
    } else if (Files.notExists(path())) {
      throw new IOException(
          "there is no fleet key at "
              + path()
              + "; name the fleet's with --key-file, or make one with 'fleetwarm keygen FILE'");
    }
    key = FleetKey.read(path());
    return key;
  }
}
