package fleetwarm.node.cli;

import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "keygen",
    description = {
      "Write a new fleet key to a file that only its owner can read.",
      "Every node and instance of a fleet needs the same key. While it is being rotated, a file "
          + "holds two keys, one to a line: the first seals, and either opens.",
      "An instance that only consumes needs no more than a reader's key, which nodes know without being told."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm keygen ~/.config/fleetwarm/fleet.key",
      "  fleetwarm keygen --reader --key-file fleet.key reader.key"
    })
final class KeygenCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
  Path file = Path.of("");

  @Option(
      names = "--reader",
      description =
          "Derive from the fleet key a key that can fetch, but neither publish nor retire.")
  boolean reader;

  @Mixin KeyOption fleet = new KeyOption();

  @Override
  public Integer call() throws IOException {
    try {
      (reader ? fleet.read().forReaders() : FleetKey.generate()).create(file);
      return 0;
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          e.getFile() + " exists, and a key is never overwritten; name a new file", e);
    }
  }
}
