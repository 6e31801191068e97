package fleetwarm.node.cli;

import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "keygen",
    description = {
      "Write a new fleet key to a file that only its owner can read.",
      "Every node and instance of a fleet needs the same key. While it is being rotated, a file "
          + "holds two keys, one to a line: the first seals, and either opens."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm keygen ~/.config/fleetwarm/fleet.key")
final class KeygenCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    try {
      FleetKey.generate().create(file);
      return 0;
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          e.getFile() + " exists, and a key is never overwritten; name a new file", e);
    }
  }
}
