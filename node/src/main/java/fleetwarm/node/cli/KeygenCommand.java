package fleetwarm.node.cli;

import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "keygen",
    description = {
      "Write a new fleet key, or a key derived from it, to a file that only its owner can read.",
      "Every node needs the same fleet key. While it is being rotated, a file "
          + "holds two keys, one to a line: the first seals, and either opens.",
      "Give a service's seeders a key of that service, and its other instances a reader's key of it. Nodes know derived keys without being told."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm keygen ~/.config/fleetwarm/fleet.key",
      "  fleetwarm keygen --key-file fleet.key --service pay pay.key",
      "  fleetwarm keygen --key-file fleet.key --service pay --reader pay-reader.key"
    })
final class KeygenCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
  Path file = Path.of("");

  @Option(
      names = "--service",
      paramLabel = "NAME",
      description = "Derive from the fleet key a key that reaches only this service's builds.")
  @Nullable String service;

  @Option(
      names = "--reader",
      description =
          "Derive a key that can fetch, but neither publish nor retire. Without a service it reads only what was published with the fleet key.")
  boolean reader;

  @Mixin KeyOption fleet = new KeyOption();

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (fleet.file != null && service == null && !reader) {
      throw new ParameterException(
          Objects.requireNonNull(spec).commandLine(),
          "to derive a key from --key-file, add --service or --reader; for a new fleet key, leave it out");
    }
    try {
      key().create(file);
      return 0;
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          e.getFile() + " exists, and a key is never overwritten; name a new file", e);
    }
  }

  private FleetKey key() throws IOException {
    if (service == null && !reader) {
      return FleetKey.generate();
    }
    FleetKey parent = fleet.read();
    if (!parent.mayPublish()) {
      throw new IllegalArgumentException(FleetKey.NEEDS_MORE_THAN_A_READER);
    }
    FleetKey publisher = service == null ? parent : parent.forService(service);
    return reader ? publisher.forReaders() : publisher;
  }
}
