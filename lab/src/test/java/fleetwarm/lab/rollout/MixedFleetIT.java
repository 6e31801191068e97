package fleetwarm.lab.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.PinsCores;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.FixedRateLoad;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real processes of two builds, three mixes and odd settings share one cache. */
@Timeout(300)
final @PinsCores class MixedFleetIT {
  private static final int FLOWS = 100;

  private Launcher launcher;
  private Cache cache;

  @Test
  void fleet_oddInstancesPublishFirst_buildsStayApartAndOrdinaryInstancesWarm() throws Exception {
    try (Scratch scratch = new Scratch()) {
      // The host's slow compiler would take most of the time of so many short runs.
      launcher = new Launcher(scratch, Cores.divide(null, 1), List.of("-XX:TieredStopAtLevel=1"));
      cache = Nodes.start(scratch, 3).cache();
      var sample =
          new Sample(Service.LANTERNPAY, Size.SMALL, new Workspace(scratch.folder(), scratch));
      Guest ordinary = sample.ordinary();
      Traffic retail = new Traffic(Mix.RETAIL, 1, false);

      List<Workload> firstWave = new ArrayList<>();
      firstWave.add(sample.workload(ordinary.withBuild(2), retail));
      for (Oddity oddity : List.of(Oddity.DEBUG_FLAG, Oddity.EXTRA_PLUGIN, Oddity.OTHER_FEE)) {
        Workload odd = sample.workload(ordinary.withOddity(oddity), retail);
        firstWave.add(odd.onShard(20_000 + oddity.ordinal()));
        firstWave.add(odd.onShard(30_000 + oddity.ordinal()));
      }
      List<Outcome> first = runTogether(firstWave);
      Outcome aloneInItsBuild = first.get(0);
      assertThat(aloneInItsBuild.statistic("entries_received")).isZero();
      assertThat(first.subList(1, first.size()))
          .allMatch(odd -> odd.statistic("entries_received") > 0)
          .noneMatch(odd -> fingerprint(odd).equals(fingerprint(aloneInItsBuild)));

      List<Workload> secondWave = new ArrayList<>();
      for (Mix mix : Mix.values()) {
        secondWave.add(sample.workload(ordinary, new Traffic(mix, 1, false)));
        secondWave.add(sample.workload(ordinary.withBuild(2), new Traffic(mix, 1, true)));
      }
      List<Outcome> second = runTogether(secondWave);
      assertThat(second).allMatch(one -> one.statistic("discarded_for_exits") < FLOWS);
      assertThat(second.get(0).statistic("rejected")).isPositive();

      String address = serveOnceThePackIsIn(sample, new Traffic(Mix.RETAIL, 2, false));
      assertThat(metric(address, "installed_from_cache")).isGreaterThanOrEqualTo(FLOWS);
      assertThat(metric(address, "compiled_locally")).isLessThan(FLOWS / 10.0);
    }
  }

  /** Runs until nothing new is published. Throws if any answer is not the stock JVM's. */
  private List<Outcome> runTogether(List<Workload> workloads) throws Exception {
    List<Instance> instances = new ArrayList<>();
    for (Workload workload : workloads) {
      // Only public settings are folded, and so make entries that other instances must refuse.
      instances.add(
          launcher.cached(Cores.ALL, workload, cache, "--public", "debug", "--public", "fees"));
    }
    return new Patience(0, 60, System.out).untilSeeded(instances, cache);
  }

  /** A service this small is hot before any pack can arrive, so its requests wait for that. */
  private String serveOnceThePackIsIn(Sample sample, Traffic traffic) throws Exception {
    Workload workload = sample.workload(sample.ordinary(), traffic);
    String address = Loopback.freeAddresses(1).get(0);
    List<String> options = new ArrayList<>(Launcher.cacheOptions(workload, cache));
    options.addAll(List.of("--listen", address));
    List<String> command = launcher.command(Cores.ALL, "serve", options, workload.guest());
    launcher.scratch().start(Launcher.process(command));
    while (!Loopback.isReady(address)) {
      Thread.sleep(50);
    }
    long startMs = System.currentTimeMillis();
    for (double before = 0, now = 0; now == 0 || now > before; Thread.sleep(500)) {
      assertThat(System.currentTimeMillis() - startMs).as("ms without a pack").isLessThan(30_000);
      before = now;
      now = metric(address, "entries_received");
    }
    new FixedRateLoad(workload, 15_000, 2).run(address);
    return address;
  }

  private static double metric(String address, String name) throws Exception {
    return HttpCaller.askOnce(address, "GET", "/metrics", "")
        .get()
        .body()
        .lines()
        .filter(line -> line.startsWith("fleetwarm_instance_" + name))
        .mapToDouble(line -> Double.parseDouble(line.split(" ")[1]))
        .findFirst()
        .orElseThrow();
  }

  private static String fingerprint(Outcome outcome) {
    return outcome.statistics().get("fingerprint").getAsString();
  }
}
