package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cache;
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
import java.io.IOException;

/** Lanternpay on the small runtime. */
record SmallExhibit(Launcher launcher, Workload training, Workload timed, int mostSeconds)
    implements Exhibit {
  static Exhibit prepare(Launcher launcher, Workspace workspace, Size size)
      throws IOException, InterruptedException {
    var sample = new Sample(Service.LANTERNPAY, size, workspace);
    return new SmallExhibit(
        launcher,
        sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 1, false)),
        sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 2, false)),
        size.choose(30, 36, 300));
  }

  @Override
  public int leastSeconds() {
    return 8;
  }

  @Override
  public Outcome seed(Cache cache) throws IOException, InterruptedException {
    return launcher.seed(cache, training, new Patience(0, mostSeconds, System.out));
  }

  @Override
  public Instance cacheFree() throws IOException {
    return launcher.cacheFree(0, timed);
  }

  @Override
  public Instance warm(Cache cache) throws IOException {
    return launcher.cached(0, timed, cache);
  }

  @Override
  public String describeCode(Outcome run) {
    return "compiled " + format(run.statistic("compiled_locally"), 0) + " routines";
  }
}
