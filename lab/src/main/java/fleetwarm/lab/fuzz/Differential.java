package fleetwarm.lab.fuzz;

import fleetwarm.lab.fuzz.generator.Generator;
import fleetwarm.lab.fuzz.generator.Upgrade;
import fleetwarm.lab.fuzz.process.Fault;
import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.lab.fuzz.program.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Checks the two programs of a seed in every tier. */
final class Differential {
  /**
   * The generator writes nothing that the optimizer should give up on, or the gate find damaged.
   */
  private static final List<String> NEVER = List.of("compiles_failed", "rejected_malformed");

  private final SplittableRandom random;
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<Published> cache = new ArrayList<>();

  private Differential(long seed) {
    random = new SplittableRandom(~seed);
  }

  /** Returns counts of what was exercised, or throws a {@link Fault}. */
  static Map<String, Long> check(long seed) {
    Differential runs = new Differential(seed);
    scenarios(seed).forEach(runs::check);
    return runs.counts;
  }

  static List<Scenario> scenarios(long seed) {
    return List.of(Generator.scenario(seed), Upgrade.scenario(seed));
  }

  private void check(Scenario scenario) {
    cache.clear();
    Program program = new Program(scenario.source());
    Reference publisher = Reference.of(program, scenario.publisher());
    Reference consumer = Reference.of(program, scenario.consumer());
    Outcome first = run(publisher, Compiles.AT_ONCE, 0);
    int steps = (int) first.count(Outcome.STEPS);
    // A twin comes to every state that the publisher was in, so an entry still waiting was not
    // woken.
    requireNone("waiting", run(publisher, Compiles.AT_ONCE, steps));
    run(consumer, Compiles.NEVER, steps);
    run(consumer, Compiles.LATE, steps);
    cache.clear();
    run(consumer, Compiles.CONCURRENTLY, 0);
  }

  /** Replays with all entries so far, and adds those that it publishes. */
  private Outcome run(Reference reference, Compiles compiles, int expectedSteps) {
    Stress stress = Stress.random(random, compiles, expectedSteps);
    Outcome outcome = reference.check(stress, Pack.offers(cache));
    NEVER.forEach(name -> requireNone(name, outcome));
    cache.addAll(outcome.published());
    outcome.counts().forEach((name, count) -> counts.merge(name, count.longValue(), Long::sum));
    return outcome;
  }

  private static void requireNone(String name, Outcome outcome) {
    if (outcome.count(name) != 0) {
      throw new Fault(name + " is " + outcome.count(name));
    }
  }
}
