package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Turns a seed into a service whose methods get only null for a parameter until they are hot, so
 * that the service loads the parameter's class late or never. Only the stock JVM gets it.
 */
public final class Latecomers {
  private static final String[] SECTIONS = Generator.resource("latecomers.txt").split("----\n", -1);
  private static final String SERVICE = SECTIONS[0];
  private static final String JOB = SECTIONS[1];
  private static final List<String> PARAMETERS = SECTIONS[2].lines().toList();
  private static final List<String> WAYS = SECTIONS[3].lines().toList();
  private static final List<String> USES = SECTIONS[4].lines().toList();
  private static final String CALL =
      "sum = 31 * sum + (isLate ? Maker#.run(x) : Job#.run(x, null));\n";
  private static final int JOBS = 6;

  private final Dice dice;

  private Latecomers(long seed) {
    dice = new Dice(seed);
  }

  public static Scenario scenario(long seed) {
    Latecomers latecomers = new Latecomers(seed);
    return new Scenario(latecomers.source(), latecomers.history(), latecomers.history());
  }

  private String source() {
    StringBuilder calls = new StringBuilder();
    StringBuilder jobs = new StringBuilder();
    for (int job = 0; job < JOBS; job++) {
      calls.append(CALL.replace("#", "" + job));
      jobs.append(job().replace("#", "" + job));
    }
    return SERVICE.replace("CALLS", calls) + jobs;
  }

  private String job() {
    String[] parameter = dice.pick(PARAMETERS).split(" = ", -1);
    String use = dice.pick(USES);
    for (int ways = dice.between(1, 2); ways > 0; ways--) {
      use = use.replace("VALUE", dice.pick(WAYS));
    }
    return JOB.replace("TYPE", parameter[0])
        .replace("MADE", parameter[1])
        .replace("USE", use.replace("VALUE", "given"));
  }

  private History history() {
    List<String> requests = new ArrayList<>(Collections.nCopies(dice.between(8, 14), "call"));
    requests.add("late");
    return new History(Map.of(), Outline.EDITIONS.get(0), requests);
  }
}
