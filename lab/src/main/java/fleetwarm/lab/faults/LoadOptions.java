package fleetwarm.lab.faults;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape the load, and the way to run it. */
final class LoadOptions {
  @Option(names = "--rate", description = "Made-up entries to publish in a second.")
  int rate = 150;

  @Option(names = "--instances", description = "Real instances that run at a time.")
  int instances = 1;

  @Option(names = "--size", description = "Lanternpay's size: ${COMPLETION-CANDIDATES}.")
  Size size = Size.SMALL;

  @Mixin WorkspaceOption workspace = new WorkspaceOption();

  Replays prepare(Scratch scratch) throws IOException, InterruptedException {
    if (rate < 1 || instances < 0) {
      throw new LabException("--rate must be at least 1, and --instances at least 0");
    }
    return new Replays(new Sample(Service.LANTERNPAY, size, workspace.open(scratch)), scratch);
  }

  /** Keeps the cache under load while {@code faults} runs, and audits it afterwards. */
  void run(Cache cache, Replays replays, Recorder recorder, Function<Load, Crew.Job> faults)
      throws IOException, InterruptedException {
    Load load = new Load(new Clients(cache, recorder), recorder, rate);
    load.start();
    Crew fleet = new Crew(recorder);
    for (int i = 0; i < instances; i++) {
      fleet.repeat("an instance", 0, () -> replays.runOne(cache, recorder));
    }
    Crew saboteur = new Crew(recorder);
    saboteur.start("the schedule", faults.apply(load));
    saboteur.stop();
    fleet.stop();
    load.audit();
  }
}
