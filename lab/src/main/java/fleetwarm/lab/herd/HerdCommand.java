package fleetwarm.lab.herd;

import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Hands {@code fleetwarm lab herd SCENARIO} to the scenario's own class. */
@Command(
    name = "fleetwarm lab herd",
    description = "Loads five cache nodes with thousands of clients, on this machine.",
    subcommands = {
      Downloads.class,
      Publishes.class,
      Followers.class,
      Company.class,
      Relays.class,
      Release.class,
      RemoteCommand.class,
      Crowd.class,
      Staff.class
    },
    footer = "%nExample: fleetwarm lab herd downloads --clients 800 --server-cores 0-9")
public final class HerdCommand implements Callable<Integer> {
  public static void main(String[] arguments) {
    Commands.runAndExit(new HerdCommand(), arguments);
  }

  @Override
  public Integer call() {
    throw new LabException(
        "name a scenario: downloads, publishes, followers, company, relays, release or remote");
  }
}
