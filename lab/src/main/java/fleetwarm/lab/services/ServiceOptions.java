package fleetwarm.lab.services;

import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that pick a sample service, and the way to its files. */
public final class ServiceOptions {
  @Option(names = "--service", description = "One of ${COMPLETION-CANDIDATES}.")
  Service service = Service.LANTERNPAY;

  @Option(names = "--size", description = "One of ${COMPLETION-CANDIDATES}.")
  Size size = Size.FULL;

  @Mixin WorkspaceOption workspace = new WorkspaceOption();

  public Sample open(Scratch scratch) throws IOException {
    return new Sample(service, size, workspace.open(scratch));
  }
}
