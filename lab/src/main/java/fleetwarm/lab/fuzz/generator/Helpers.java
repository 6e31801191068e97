package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Turns a seed into a service whose helpers get many classes of receiver, but few from any one
 * caller. Each caller changes its receivers twice. The first may then be unloaded, and the last
 * mostly come only after the seeder has stopped. Only the stock JVM gets it.
 */
public final class Helpers {
  private static final String[] SECTIONS = Generator.resource("helpers.txt").split("----\n", -1);
  private static final String SERVICE = SECTIONS[0];
  private static final String CALLER = SECTIONS[1];
  private static final List<String> USUAL = SECTIONS[2].lines().toList();
  private static final List<String> ODD = SECTIONS[3].lines().toList();
  private static final List<String> USES = SECTIONS[4].lines().toList();
  private static final String CALL = "sums.append(Caller#.run(age)).append(' ');\n";
  private static final int CALLERS = 6;

  private final Dice dice;

  private Helpers(long seed) {
    dice = new Dice(seed);
  }

  public static Scenario scenario(long seed) {
    Helpers helpers = new Helpers(seed);
    return new Scenario(helpers.source(), helpers.history(), helpers.history());
  }

  private String source() {
    List<String> uses = List.of(dice.pick(USES), dice.pick(USES), dice.pick(USES));
    StringBuilder calls = new StringBuilder();
    StringBuilder callers = new StringBuilder();
    for (int caller = 0; caller < CALLERS; caller++) {
      calls.append(CALL.replace("#", "" + caller));
      callers.append(caller(uses).replace("#", "" + caller));
    }
    return SERVICE.replace("CALLS", calls) + callers;
  }

  private String caller(List<String> uses) {
    String second = receivers(5);
    return CALLER
        .replace("USE", dice.pick(uses) + " + " + dice.pick(uses))
        .replace("FIRST", dice.percent(30) ? "Helpers.passing()" : second)
        .replace("SECOND", second)
        .replace("LAST", second + ", " + receivers(50));
  }

  private String receivers(int oddPercent) {
    StringJoiner receivers = new StringJoiner(", ");
    for (int left = dice.percent(50) ? 1 : dice.between(2, 8); left > 0; left--) {
      receivers.add(dice.pick(dice.percent(oddPercent) ? ODD : USUAL));
    }
    return receivers.toString();
  }

  private History history() {
    List<String> requests = new ArrayList<>(Collections.nCopies(dice.below(3), "call 0"));
    requests.add("call 1");
    if (dice.percent(25)) {
      requests.add("collect");
    }
    requests.addAll(Collections.nCopies(dice.between(6, 10), "call 1"));
    requests.add("call 2");
    return new History(Map.of(), Outline.EDITIONS.get(0), requests);
  }
}
