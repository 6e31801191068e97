package fleetwarm.lab.stock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Warm instances on the stock JVM answer as plain {@code java} does, though they differ from their
 * seeder in settings, traffic and heap. Seeders stop early.
 */
@Timeout(900)
final class WarmStartIT {
  private static final int SAMPLE_ENTRIES = 1_500;
  private static final int LANTERNPAY_ENTRIES = 600;
  private static final String SERIAL = "-XX:+UseSerialGC";
  private static final String G1 = "-XX:+UseG1GC";

  private Scratch scratch;
  private Jvm jvm;
  private Workspace workspace;
  private Cache cache;

  @BeforeEach
  void start() throws Exception {
    Optional<Jdk> jdk = Jdk.find();
    assumeTrue(jdk.isPresent(), "needs a JDK 25");
    scratch = new Scratch();
    jvm = new Jvm(scratch, jdk.get(), List.of(), List.of());
    workspace = new Workspace(scratch.folder(), scratch);
    cache = Nodes.start(scratch, 1).cache();
  }

  @AfterEach
  void stop() {
    if (scratch != null) {
      scratch.close();
    }
  }

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @CsvSource({"PAYMENTS," + SERIAL, "DOCUMENTS," + G1, "SHOP," + G1})
  void sample_seededElsewhere_answersAsPlainJava(StockSample sample, String collector)
      throws Exception {
    seed(
        sample.job(workspace, Size.SMALL, new Traffic(Mix.TRAVEL, 1, false), true),
        collector,
        SAMPLE_ENTRIES);
    Checked work =
        check(sample.job(workspace, Size.SMALL, new Traffic(Mix.RETAIL, 2, false), false));

    assertThat(run(work, collector).statistic("installed_from_cache"))
        .isGreaterThan(SAMPLE_ENTRIES / 4.0);
    run(work, collector.equals(G1) ? SERIAL : G1);
  }

  @Execution(ExecutionMode.CONCURRENT)
  @Test
  void lanternpay_withALatePluginOrAnotherBuild_answersAsPlainJava() throws Exception {
    var sample = new Sample(Service.LANTERNPAY, Size.SMALL, workspace);
    Guest guest = sample.ordinary();
    Traffic late = new Traffic(Mix.RETAIL, 2, true);
    seed(
        StockSample.guestJob(
            sample, guest.withOddity(Oddity.OTHER_FEE), new Traffic(Mix.RETAIL, 1, false)),
        SERIAL,
        LANTERNPAY_ENTRIES);

    Outcome same = run(check(StockSample.guestJob(sample, guest.withShard(10_007), late)), SERIAL);
    Outcome other = run(check(StockSample.guestJob(sample, guest.withBuild(2), late)), SERIAL);

    assertThat(same.statistic("installed_from_cache")).isGreaterThan(LANTERNPAY_ENTRIES / 4.0);
    assertThat(other.statistic("entries_received")).isZero();
  }

  private void seed(Job job, String collector, int entries) throws Exception {
    Instance seeder =
        jvm.withOptions("-Xmx1g", collector).cached(check(job), cache, List.of("--seed"));
    while (!seeder.hasFailed() && cache.entries() < entries) {
      Thread.sleep(200);
    }
    seeder.terminate().orThrow();
  }

  /** Until each script has been through its cycle. */
  private Outcome run(Checked work, String collector) throws Exception {
    Instance warm = jvm.withOptions("-Xmx300m", collector).cached(work, cache, List.of());
    int answers = work.job().requests().stream().mapToInt(Script::linesToRecord).sum();
    while (!warm.hasFailed() && warm.answers() < 2L * answers) {
      Thread.sleep(100);
    }
    return warm.finish().orThrow();
  }

  private Checked check(Job job) throws Exception {
    return new Oracle(jvm, new Notebook(workspace)).check(job);
  }
}
