package fleetwarm.lab.rollout;

import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.ServiceOptions;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A {@link Rollout} on the small runtime. */
@Command(
    name = "fleetwarm lab rollout",
    description =
        "Starts a fleet of real instances, checks every answer against the stock JVM, then times"
            + " cache-free twins, and writes results.json, report.html and capacity.svg.",
    subcommands = JavaRolloutCommand.class,
    footer =
        "%nExample: fleetwarm lab rollout --instances 8 --seeded --fault 0.3:kill:busiest --out out")
public final class RolloutCommand implements Callable<Integer> {
  @Mixin ServiceOptions serviceOptions = new ServiceOptions();
  @Mixin Rollout rollout = new Rollout();

  public static void main(String[] arguments) {
    Commands.runAndExit(new RolloutCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    rollout.check();
    if (rollout.plan.seeders > 0 || rollout.plan.autoSeed) {
      throw new LabException(
          "--seeders and --auto-seed are for 'rollout java': on the small runtime every instance publishes");
    }
    try (Scratch scratch = new Scratch()) {
      Sample sample = serviceOptions.open(scratch);
      return rollout.run(
          sample.toString(), sample.workspace(), members -> new SmallFleet(sample, members));
    }
  }
}
