package fleetwarm.lab.services;

import fleetwarm.lab.support.Scratch;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that says where the {@link Workspace} is. */
public final class WorkspaceOption {
  @Option(
      names = "--work",
      paramLabel = "DIR",
      description = "Keeps compiled services and the stock JVM's answers for later runs.")
  Path folder = Path.of(System.getProperty("user.home"), ".cache", "fleetwarm", "lab");

  public Workspace open(Scratch scratch) {
    return new Workspace(folder, scratch);
  }
}
