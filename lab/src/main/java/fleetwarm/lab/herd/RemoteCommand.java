package fleetwarm.lab.herd;

import fleetwarm.lab.support.LabException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Hands {@code fleetwarm lab herd remote STEP} to the step's own class. */
@Command(
    name = "remote",
    description = "A company's load from several machines, on nodes that you start and fail.",
    subcommands = {RemoteFill.class, RemoteShare.class, RemoteTally.class, RemotePacks.class})
final class RemoteCommand implements Callable<Integer> {
  @Override
  public Integer call() {
    throw new LabException("name a step: fill, share, tally or packs");
  }
}
