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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A warm Tomcat, whose WAR is replaced by one that differs in a literal of a hot method. */
@Timeout(900)
final class RedeployIT {
  private static final int SEEDER_CYCLES = 10;
  private static final int INSTALLS = 50;
  private static final String METHOD = "(\\S+)\\.([^.(]+\\(\\S*)";
  private static final Pattern COMPILE = Pattern.compile("\\(4\\) " + METHOD);

  /** HotSpot logs an entry point only for cached code. */
  private static final Pattern INSTALL = Pattern.compile("\\) " + METHOD + ".*entry point");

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
      Path compiles = scratch.newFile(".log");
      Instance seeder = logging(jvm, compiles).cached(steady, cache, List.of("--seed"));
      // Not each of them gives an entry.
      while (!seeder.hasFailed()
          && (seeder.answers() < SEEDER_CYCLES * seeder.cycleLength()
              || countInWar(compiles, COMPILE, 1) < 4 * INSTALLS)) {
        Thread.sleep(100);
      }
      seeder.terminate().orThrow();

      Path log = scratch.newFile(".log");
      Instance warm = logging(jvm, log).cached(redeployed, cache, List.of());
      long pastTheRedeploy =
          2L
              * redeployed.job().requests().size()
              * redeployed.job().requests().get(0).linesToRecord();
      while (!warm.hasFailed()
          && (warm.answers() < pastTheRedeploy || countInWar(log, INSTALL, 2) < INSTALLS)) {
        Thread.sleep(100);
      }
      warm.rest();
      Outcome outcome = warm.finish().orThrow();

      assertThat(outcome.statistic("installed_from_cache")).isPositive();
    }
  }

  private static Jvm logging(Jvm jvm, Path log) {
    return jvm.withOptions("-Xlog:class+load,nmethod+install:file=" + log + ":none:filecount=0");
  }

  /**
   * How many methods the log shows such code for, in the WAR's classes of that deployment or later.
   */
  private static int countInWar(Path log, Pattern code, int deployment) throws IOException {
    Map<String, Integer> loads = new HashMap<>();
    Set<String> methods = new HashSet<>();
    for (String line : Files.readAllLines(log, ISO_8859_1)) {
      Matcher found = code.matcher(line);
      if (found.find()) {
        if (loads.getOrDefault(found.group(1), 0) >= deployment) {
          methods.add(found.group(1) + "." + found.group(2));
        }
      } else if (line.contains("/WEB-INF/")) {
        loads.merge(line.split(" ", -1)[0], 1, Integer::sum);
      }
    }
    return methods.size();
  }
}
