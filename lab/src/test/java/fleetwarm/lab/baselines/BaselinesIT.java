package fleetwarm.lab.baselines;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.io.OutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A late plugin and a flag give wrong answers here, unless the claims that they break are kept. */
@Timeout(300)
final class BaselinesIT {
  private static final int FLOWS = 100;

  private static Scratch scratch;
  private static Workload workload;
  private static Baselines baselines;

  @BeforeAll
  static void runCanary() throws Exception {
    scratch = new Scratch();
    var sample =
        new Sample(Service.LANTERNPAY, Size.SMALL, new Workspace(scratch.folder(), scratch));
    workload = sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 2, true));
    baselines =
        new Baselines(
            new Launcher(scratch, Cores.divide(null, 1)),
            sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 1, false)),
            new Patience(1, 1, new PrintStream(OutputStream.nullOutputStream())));
  }

  @AfterAll
  static void cleanUp() {
    scratch.close();
  }

  @Test
  void floors_claimsBreakDuringTheRun_answerRightlyFromThePack() throws Exception {
    Baselines.Floors floors = baselines.floors(workload);
    Outcome unchecked = run(floors.unchecked());
    Outcome waiting = run(floors.waiting());

    assertThat(unchecked.statistic("installed_from_cache")).isGreaterThanOrEqualTo(FLOWS);
    assertThat(unchecked.statistic("invalidated")).isPositive();
    assertThat(unchecked.statistic("claims_distinct"))
        .isLessThan(waiting.statistic("claims_distinct"));
  }

  @Test
  void profiles_ofAnotherInstance_answerRightlyFromLocalCode() throws Exception {
    Outcome outcome = run(baselines.profiles(workload));

    assertThat(outcome.statistic("pack_bytes")).isPositive();
    assertThat(outcome.statistic("entries_received")).isZero();
    assertThat(outcome.statistic("compiled_locally")).isGreaterThanOrEqualTo(FLOWS);
  }

  private static Outcome run(Baselines.Start start) throws Exception {
    Instance instance = start.launch(workload);
    while (instance.answers() < Baselines.distinctRequests(workload) && !instance.hasFailed()) {
      Thread.sleep(100);
    }
    return instance.finish().orThrow();
  }
}
