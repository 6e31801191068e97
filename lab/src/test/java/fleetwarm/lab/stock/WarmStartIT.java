package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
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
 * seeder in settings, traffic and heap.
 */
@Timeout(900)
final class WarmStartIT {
  private static final int SEEDED_ENTRIES = 1_500;
  private static final int INSTALLS = 500;
  private static final int CYCLES = 5;
  private static final int PAUSE_POLLS = 1_200;
  private static final String SERIAL = "-XX:+UseSerialGC";
  private static final String G1 = "-XX:+UseG1GC";

  /**
   * Keeps the local C2 from racing for methods whose entries are not in yet. A method that needs no
   * profile goes to C2 whatever the thresholds, so C1's code must not report its counts either.
   */
  private static final List<String> NO_LOCAL_C2 =
      List.of(
          "-XX:Tier4InvocationThreshold=" + Integer.MAX_VALUE,
          "-XX:Tier4CompileThreshold=" + Integer.MAX_VALUE,
          "-XX:Tier4BackEdgeThreshold=" + Integer.MAX_VALUE,
          "-XX:Tier3InvokeNotifyFreqLog=30",
          "-XX:Tier3BackedgeNotifyFreqLog=30",
          "-XX:Tier23InlineeNotifyFreqLog=30");

  /** What HotSpot has logged of a warm instance's optimized code, by method. */
  private record Log(List<String> installed, Set<String> compiled) {
    private static final String OPTIMIZED = "Installing method (4) ";

    /** HotSpot logs an entry point only for cached code. */
    static Log read(Path file) throws IOException {
      Log log = new Log(new ArrayList<>(), new HashSet<>());
      for (String line : Files.readAllLines(file, ISO_8859_1)) {
        if (line.startsWith(OPTIMIZED)) {
          String method = line.substring(OPTIMIZED.length()).split(" ", 2)[0];
          (line.contains("entry point") ? log.installed : log.compiled).add(method);
        }
      }
      return log;
    }

    /** Its installs, and those of some methods that the local C2 took first. */
    long installsWithThoseTakenOf(Set<String> methods) {
      return installed.size()
          + compiled.stream().filter(m -> methods.contains(m) && !installed.contains(m)).count();
    }
  }

  private record Run(Outcome outcome, Log log) {}

  private Scratch scratch;
  private Jvm jvm;
  private Workspace workspace;
  private Cache cache;
  private boolean isSeededInPart;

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
    seedInPart(
        sample.job(workspace, Size.SMALL, new Traffic(Mix.TRAVEL, 1, false), true), collector);
    Checked work =
        check(sample.job(workspace, Size.SMALL, new Traffic(Mix.RETAIL, 2, false), false));

    assertThat(run(work, collector, INSTALLS).outcome().statistic("installed_from_cache"))
        .isGreaterThan(SEEDED_ENTRIES / 4.0);
    run(work, collector.equals(G1) ? SERIAL : G1, 0);
  }

  @Execution(ExecutionMode.CONCURRENT)
  @Test
  void lanternpay_withALatePluginOrAnotherBuild_answersAsPlainJava() throws Exception {
    var sample = new Sample(Service.LANTERNPAY, Size.SMALL, workspace);
    Guest guest = sample.ordinary();
    Job training =
        StockSample.guestJob(
            sample, guest.withOddity(Oddity.OTHER_FEE), new Traffic(Mix.RETAIL, 1, false));
    // To its end, since the flows that call the plugin are large, and so are compiled last.
    Seeder.seed(
        jvm.withOptions("-Xmx1g", SERIAL),
        check(training),
        cache,
        List.of(),
        Duration.ofSeconds(800));

    Checked shard = withLatePlugin(sample, guest.withShard(10_007));
    int installs = (int) Math.max(INSTALLS, cache.entries() * 9 / 10);
    Run alone = run(jvm.withOptions(NO_LOCAL_C2), shard, SERIAL, installs, Set.of());
    // How many methods the local C2 takes first depends on the machine's load.
    Outcome same = run(jvm, shard, SERIAL, installs, Set.copyOf(alone.log().installed())).outcome();
    Outcome other = run(withLatePlugin(sample, guest.withBuild(2)), SERIAL, 0).outcome();

    assertThat(same.statistic("installed_from_cache")).isGreaterThan(SEEDED_ENTRIES / 4.0);
    assertThat(other.statistic("entries_received")).isZero();
  }

  /** The plugin loads after ten cycles. */
  private Checked withLatePlugin(Sample sample, Guest guest) throws Exception {
    Job job = StockSample.guestJob(sample, guest, new Traffic(Mix.RETAIL, 2, true));
    Script late = job.requests().get(0);
    String cycle = new String(late.cycle(), UTF_8);
    Script later = Script.of(cycle.repeat(9) + new String(late.opening(), UTF_8), cycle);
    return check(
        new Job(job.environment(), job.arguments(), List.of(later), job.jar(), job.roots()));
  }

  private void seedInPart(Job job, String collector) throws Exception {
    Instance seeder =
        jvm.withOptions("-Xmx1g", collector).cached(check(job), cache, List.of("--seed"));
    // On a slow machine it has saved that many before Spring has booted.
    await(seeder, () -> seeder.answers() > 0 && cache.entries() >= SEEDED_ENTRIES);
    seeder.terminate().orThrow();
    isSeededInPart = true;
    // One with a name says when its profiles begin and settle.
    assertThat(seeder.messages())
        .doesNotContainPattern(
            "fleetwarm:(?! this seeder is profiling| this seeder's profiles have| this seeder has compiled)");
  }

  private Run run(Checked work, String collector, int installs) throws Exception {
    return run(jvm, work, collector, installs, Set.of());
  }

  /**
   * Runs a few cycles, waits for so many installs, and then runs all of its requests twice.
   *
   * @param fitting methods whose entries are known to fit, which count if the local C2 took them
   */
  private Run run(Jvm base, Checked work, String collector, int installs, Set<String> fitting)
      throws Exception {
    Path file = scratch.newFile(".log");
    Instance warm =
        base.withOptions(
                "-Xmx300m", collector, "-Xlog:nmethod+install:file=" + file + ":none:filecount=0")
            .cached(work, cache, List.of());
    List<Script> scripts = work.job().requests();
    int cycle = scripts.stream().mapToInt(Script::cycleLines).sum();
    await(warm, () -> warm.answers() >= (long) CYCLES * cycle);
    // A stopped seeder's entries may be of methods that are seldom called.
    await(warm, () -> !isSeededInPart || Log.read(file).installed().size() >= installs);
    warm.pause();
    // Installs come in the pause, but only for methods that are in use by then.
    Log log = Log.read(file);
    for (int i = 0; i < PAUSE_POLLS && log.installsWithThoseTakenOf(fitting) < installs; i++) {
      Thread.sleep(100);
      log = Log.read(file);
    }
    assertThat(log.installsWithThoseTakenOf(fitting)).isGreaterThanOrEqualTo(installs);
    long goal = warm.answers() + 2L * scripts.stream().mapToInt(Script::linesToRecord).sum();
    warm.resume();
    await(warm, () -> warm.answers() >= goal);
    Outcome outcome = warm.finish().orThrow();
    assertThat(warm.messages())
        .doesNotContainPattern(installs > 0 ? "fleetwarm:" : "fleetwarm:(?! starting cold)");
    return new Run(outcome, Log.read(file));
  }

  private static void await(Instance instance, Callable<Boolean> condition) throws Exception {
    while (!instance.hasFailed() && !condition.call()) {
      Thread.sleep(100);
    }
  }

  private Checked check(Job job) throws Exception {
    return new Oracle(jvm, new Notebook(workspace)).check(job);
  }
}
