package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Background;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Times starts on either runtime, in several lanes at once.
 *
 * <p>A round begins with a cache-free instance, which runs until its compilers are idle and then
 * stays, paused, as the twin. Each other start warms up alone, and then shares a core with the
 * twin.
 */
final class Bench {
  static final int NODES = 3;

  private final BenchOptions options;
  private final Subject subject;
  private final Entrant cacheFree;
  private final List<Entrant> others;
  private final Cores spare;
  private final Standings standings;

  Bench(
      BenchOptions options, Subject subject, Entrant cacheFree, List<Entrant> others, Cores spare) {
    this.options = options;
    this.subject = subject;
    this.cacheFree = cacheFree;
    this.others = others;
    this.spare = spare;
    standings = new Standings(cacheFree, others, options);
  }

  /** Fills a cache, and says how that went. */
  static Cache seed(Subject subject, Cores cores, Cache cache, Patience patience)
      throws IOException, InterruptedException {
    Outcome seeder = subject.seed(cores, cache, patience);
    System.out.printf(
        "seeded: %s entries saved in %s s%n  %s%n",
        format(seeder.statistic("published_saved"), 0),
        format(seeder.curve().lengthSeconds(), 0),
        seeder.statistics());
    return cache;
  }

  Standings run(Workspace workspace, Cores cores) throws IOException, InterruptedException {
    boolean alone = options.quick && standings.hasKeptFullSpeed();
    if (options.quick && !alone) {
      System.out.println("No full speed has been kept for this case, so this command has twins.");
    }
    List<Background<Lane>> lanes = new ArrayList<>();
    for (Cores part : cores.split(options.atOnce)) {
      lanes.add(new Background<>("lane", () -> run(new Lane(workspace, part), alone)));
    }
    for (Background<Lane> lane : lanes) {
      lane.await();
    }
    return standings;
  }

  private Lane run(Lane lane, boolean alone) throws IOException, InterruptedException {
    for (int round = 0; round < options.rounds(); round++) {
      if (alone) {
        timeAlone(lane);
      } else {
        timeBesideATwin(lane);
      }
    }
    return lane;
  }

  private void timeAlone(Lane lane) throws IOException, InterruptedException {
    var brief = new Patience(options.seconds, options.seconds, System.out);
    for (Entrant entrant : turns()) {
      if (entrant.records() == null) {
        end(lane, lane.start(entrant, brief), Double.NaN);
      }
    }
  }

  private void timeBesideATwin(Lane lane) throws IOException, InterruptedException {
    Lane.Settled twin =
        lane.start(cacheFree, options.atLeast(options.leastSeconds), options.steady ? spare : null);
    // On a large service C2 can idle while methods creep up to their thresholds.
    double asLong = twin.instance().curve().lengthSeconds();
    for (Entrant entrant : turns()) {
      double least = entrant.kind() == Entrant.Kind.WARM ? options.seconds : asLong;
      Lane.Settled other = lane.start(entrant, options.atLeast(least));
      end(lane, other, lane.pair(twin.instance(), other.instance(), options.pairSeconds()));
    }
    end(lane, twin, Double.NaN);
  }

  private List<Entrant> turns() {
    List<Entrant> turns = new ArrayList<>();
    for (Entrant entrant : others) {
      turns.addAll(
          Collections.nCopies(
              entrant.kind() == Entrant.Kind.WARM ? options.warmStarts() : 1, entrant));
    }
    return turns;
  }

  private void end(Lane lane, Lane.Settled run, double pairedShare)
      throws IOException, InterruptedException {
    Instance instance = run.instance();
    instance.rest();
    double liveHeapMb = instance.hasFailed() ? Double.NaN : subject.liveHeapMb(instance);
    boolean seeds = run.entrant().kind() == Entrant.Kind.SEEDER;
    Outcome outcome = (seeds ? instance.terminate() : instance.finish()).orThrow();
    var timed = new Timed(outcome, run.timeline(), pairedShare, run.residentMb(), liveHeapMb);
    System.out.printf(
        "%s on %s: lost %s s by its own speed, then %s requests/s%s%n",
        run.entrant().name(),
        lane,
        format(new Judged(timed, 1).startByOwnSpeed().lostSeconds(), 2),
        format(timed.curve().steadySpeed(), 0),
        Double.isNaN(pairedShare) ? "" : ", " + format(100 * pairedShare, 1) + "% of its twin");
    instance
        .messages()
        .lines()
        .filter(line -> line.startsWith("fleetwarm"))
        .forEach(line -> System.out.println("  " + line));
    standings.add(run.entrant(), timed);
  }
}
