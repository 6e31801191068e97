package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A warm Tomcat, whose WAR is replaced by one that differs in a literal of a hot method. */
@Timeout(900)
final class RedeployIT {
  private static final int SEEDER_CYCLES = 10;
  private static final int SEEDED_ENTRIES = 2_000;
  private static final int INSTALLS = 50;
  private static final Pattern INSTALL = Pattern.compile("\\) (\\S+)\\.[^.(]+\\(.*entry point");

  @Test
  void parcels_redeployedUnderLoad_isWarmAgainAndAnswersAsPlainJava() throws Exception {
    assumeTrue(Jdk.find().isPresent(), "needs a JDK 25");
    try (Scratch scratch = new Scratch()) {
      var workspace = new Workspace(scratch.folder(), scratch);
      Jvm jvm = new JvmOptions().jvm(workspace);
      Oracle oracle = new Oracle(jvm, new Notebook(workspace));
      Checked steady =
          oracle.check(
              StockSample.PARCELS.job(
                  workspace, Size.MEDIUM, new Traffic(Mix.RETAIL, 1, false), false));
      Checked redeployed =
          oracle.check(
              StockSample.PARCELS.job(
                  workspace, Size.MEDIUM, new Traffic(Mix.RETAIL, 1, true), false));
      assertThat(new String(redeployed.responses().get(0).opening(), UTF_8))
          .contains("OK - Deployed", "OK - Undeployed");
      assertThat(redeployed.responses().get(0).cycle())
          .isNotEqualTo(steady.responses().get(0).cycle());

      Cache cache = Nodes.start(scratch, 1).cache();
      Instance seeder = jvm.cached(steady, cache, List.of("--seed"));
      // Tomcat's boot alone saves that many, and none of the WAR's.
      while (!seeder.hasFailed()
          && (seeder.answers() < SEEDER_CYCLES * seeder.cycleLength()
              || cache.entries() < SEEDED_ENTRIES)) {
        Thread.sleep(100);
      }
      seeder.terminate().orThrow();

      Path log = scratch.newFile(".log");
      Instance warm =
          jvm.withOptions("-Xlog:class+load,nmethod+install:file=" + log + ":none:filecount=0")
              .cached(redeployed, cache, List.of());
      long pastTheRedeploy =
          2L
              * redeployed.job().requests().size()
              * redeployed.job().requests().get(0).linesToRecord();
      while (!warm.hasFailed()
          && (warm.answers() < pastTheRedeploy || installsInReloadedClasses(log) < INSTALLS)) {
        Thread.sleep(100);
      }
      warm.rest();
      Outcome outcome = warm.finish().orThrow();

      assertThat(outcome.statistic("installed_from_cache")).isPositive();
    }
  }

  /** HotSpot logs an entry point only for cached code. */
  private static int installsInReloadedClasses(Path log) throws IOException {
    Map<String, Integer> loads = new HashMap<>();
    int installs = 0;
    for (String line : Files.readAllLines(log, ISO_8859_1)) {
      Matcher install = INSTALL.matcher(line);
      if (install.find()) {
        installs += loads.getOrDefault(install.group(1), 0) > 1 ? 1 : 0;
      } else if (line.contains("/WEB-INF/")) {
        loads.merge(line.split(" ", -1)[0], 1, Integer::sum);
      }
    }
    return installs;
  }
}
