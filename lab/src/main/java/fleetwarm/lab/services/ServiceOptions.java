package fleetwarm.lab.services;

import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that pick a sample service, and the way to its files. */
public final class ServiceOptions {
  @Option(names = "--service", description = "One of ${COMPLETION-CANDIDATES}.")
  Service service = Service.LANTERNPAY;

  @Option(names = "--size", description = "One of ${COMPLETION-CANDIDATES}.")
  Size size = Size.FULL;

  @Option(
      names = "--work",
      paramLabel = "DIR",
      description = "Keeps compiled services and the stock JVM's answers for later runs.")
  Path work = Path.of(System.getProperty("user.home"), ".cache", "fleetwarm", "lab");

  public Sample open(Scratch scratch) throws IOException {
    return new Sample(service, size, workspace(scratch));
  }

  public Workspace workspace(Scratch scratch) {
    return new Workspace(work, scratch);
  }
}
