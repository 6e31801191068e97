package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Notebook;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.stock.Seeder;
import fleetwarm.lab.stock.StockSample;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The payments sample on the stock JVM. */
record StockExhibit(Jvm jvm, Cores cores, Checked training, Checked timed) implements Exhibit {
  private static final Duration SEEDING_LIMIT = Duration.ofMinutes(15);

  static Exhibit prepare(Launcher launcher, Workspace workspace, Size size, Jdk jdk)
      throws IOException, InterruptedException {
    Jvm jvm = new Jvm(launcher.scratch(), jdk, List.of(), List.of("-Xmx512m", "-XX:+UseSerialGC"));
    Oracle oracle = new Oracle(jvm, new Notebook(workspace));
    return new StockExhibit(
        jvm.on(launcher.cores().pin(0)),
        launcher.cores(),
        oracle.check(
            StockSample.PAYMENTS.job(workspace, size, new Traffic(Mix.RETAIL, 1, false), false)),
        oracle.check(
            StockSample.PAYMENTS.job(workspace, size, new Traffic(Mix.RETAIL, 2, false), false)));
  }

  @Override
  public int leastSeconds() {
    return 25;
  }

  @Override
  public int mostSeconds() {
    return 120;
  }

  @Override
  public Outcome seed(Cache cache) throws IOException, InterruptedException {
    return Seeder.seed(jvm.on(cores.pin(Cores.ALL)), training, cache, List.of(), SEEDING_LIMIT);
  }

  @Override
  public Instance cacheFree() throws IOException {
    return jvm.plain(timed);
  }

  @Override
  public Instance warm(Cache cache) throws IOException {
    return jvm.cached(timed, cache, List.of());
  }

  @Override
  public String describeCode(Outcome run) {
    return "the JVM's compilers ran for "
        + format(run.cpuSeconds("C1 ") + run.cpuSeconds("C2 "), 1)
        + " s";
  }
}
