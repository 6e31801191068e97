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
 * Fills a cache as a user would: a seeder serves until {@code await} is content, then gets SIGTERM.
 */
public final class Seeder {
  private static final int PROGRESS_EVERY_S = 15;

  private final Scratch scratch;
  private final Cache cache;
  private final Instance seeder;

  /** A name that an earlier build has had would count as seeded at once. */
  private final List<String> name =
      List.of("--name", "lab-" + UUID.randomUUID().toString().substring(0, 8));

  /** Starts it. */
  public Seeder(Jvm jvm, Checked work, Cache cache, List<String> options) throws IOException {
    scratch = jvm.scratch();
    this.cache = cache;
    List<String> seeding = new ArrayList<>(options);
    seeding.add("--seed");
    seeding.addAll(name);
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
    List<String> command =
        new ArrayList<>(List.of(Launcher.script(), "await", "--timeout", limit.toSeconds() + "s"));
    command.addAll(cache.arguments());
    command.addAll(name);
    Path reason = scratch.newFile(".log");
    Process await =
        scratch.start(
            Launcher.process(command).redirectErrorStream(true).redirectOutput(reason.toFile()));
    for (int s = 1; !await.waitFor(1, TimeUnit.SECONDS) && !seeder.hasFailed(); s++) {
      if (s % PROGRESS_EVERY_S == 0) {
        System.out.printf("  seeder at %d s: %,d entries saved%n", s, cache.entries());
      }
    }
    await.toHandle().destroy();
    Outcome outcome = seeder.terminate().orThrow();
    if (await.waitFor() != 0) {
      throw new LabException(
          "the build is not seeded: " + Files.readString(reason) + seeder.messages());
    }
    return outcome;
  }
}
