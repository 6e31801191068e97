package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Fills a cache as a user would: a seeder serves until its compilers are all but done. Then come
 * {@code vouch}, the end of the load, {@code await} and SIGTERM.
 */
public final class Seeder {
  private static final int PROGRESS_EVERY_S = 15;

  /** The traffic is enough once this share of the compilers' time lies in the last fifth of it. */
  private static final double RECENT_SHARE = 0.02;

  /** Or once they work only this share of the time, as in an older version's slow sweep. */
  private static final double SWEEP_SHARE = 0.05;

  private static final int LEAST_SWEEP_S = 10;

  /** Between these two of its messages a seeder holds C2 back, so idle compilers say nothing. */
  private static final String HOLDS_BACK = "is profiling";

  private static final String LETS_GO = "profiles have settled";

  /** So long after this message the traffic is enough too, as a busy seeder's sweep is long. */
  private static final String SWEEPS = "has compiled what is hot";

  private static final int LONGEST_SWEEP_S = 40;

  private static final int LEAST_RECENT_S = 3;
  private static final String SAVING_LIMIT = "5m";

  private final Scratch scratch;
  private final String launcher;
  private final Cache cache;
  private final Instance seeder;

  /** Tells this seeder from the others of its name. */
  private final List<String> run;

  /** Starts it. */
  public Seeder(Jvm jvm, Checked work, Cache cache, List<String> options) throws IOException {
    scratch = jvm.scratch();
    launcher = jvm.launcher();
    this.cache = cache;
    run = jvm.knows("--run") ? List.of("--run", UUID.randomUUID().toString()) : List.of();
    List<String> seeding = new ArrayList<>(options);
    seeding.add("--seed");
    seeding.addAll(run);
    seeder = jvm.cached(work, cache, seeding);
  }

  /** From its start to its end. */
  public static Outcome seed(
      Jvm jvm, Checked work, Cache cache, List<String> options, Duration limit)
      throws IOException, InterruptedException {
    return new Seeder(jvm, work, cache, options).await(limit);
  }

  public Instance instance() {
    return seeder;
  }

  /** The outcome's curve ends when the build was seeded. */
  public Outcome await(Duration limit) throws IOException, InterruptedException {
    String problem;
    if (tool("vouch", "--help").isEmpty()) {
      problem = serve(limit);
      problem = problem.isEmpty() ? tool("vouch") : problem;
      seeder.trickle(); // Beside many busy threads, C2 would get little time for its sweep.
      problem = problem.isEmpty() ? tool("await", "--timeout", SAVING_LIMIT) : problem;
    } else {
      // In a version without that command, the seeder judges its traffic itself.
      problem = tool("await", "--timeout", limit.toSeconds() + "s");
    }
    Outcome outcome = seeder.terminate().orThrow();
    if (!problem.isEmpty()) {
      throw new LabException("the build is not seeded: " + problem + seeder.messages());
    }
    return outcome;
  }

  /** Returns why the traffic was not enough, or "". */
  private String serve(Duration limit) throws IOException, InterruptedException {
    List<Double> compiledBySecond = new ArrayList<>();
    int sweptS = 0;
    for (int s = 1; s <= limit.toSeconds() && !seeder.hasFailed(); s++) {
      TimeUnit.SECONDS.sleep(1);
      if (s % PROGRESS_EVERY_S == 0) {
        System.err.printf("  seeder at %d s: %,d entries saved%n", s, cache.entries());
      }
      String said = seeder.messages();
      sweptS = said.lastIndexOf(SWEEPS) > said.lastIndexOf(HOLDS_BACK) ? sweptS + 1 : 0;
      if (sweptS > LONGEST_SWEEP_S) {
        return "";
      } else if (said.lastIndexOf(HOLDS_BACK) > said.lastIndexOf(LETS_GO)) {
        compiledBySecond.clear();
        continue;
      }
      double compiled = seeder.compilerSeconds();
      int recentS = Math.max(LEAST_RECENT_S, compiledBySecond.size() / 5);
      int before = compiledBySecond.size() - recentS;
      if (before >= 0 && isDone(compiled, compiled - compiledBySecond.get(before), recentS)) {
        return "";
      } else if (seeder.answers() > 0) {
        compiledBySecond.add(compiled);
      }
    }
    return "its seeder was still compiling after " + limit.toSeconds() + " s\n";
  }

  private static boolean isDone(double compiled, double recently, int recentS) {
    return recently <= RECENT_SHARE * compiled
        || (recentS >= LEAST_SWEEP_S && recently <= SWEEP_SHARE * recentS);
  }

  /** Returns what it printed if it fails, or else "". */
  private String tool(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(words));
    command.addAll(cache.arguments());
    command.addAll(Jvm.NAME);
    command.addAll(run);
    Path said = scratch.newFile(".log");
    ProcessBuilder builder = Launcher.process(command);
    Process tool = scratch.start(builder.redirectErrorStream(true).redirectOutput(said.toFile()));
    return tool.waitFor() == 0 ? "" : words[0] + " failed: " + Files.readString(said);
  }
}
