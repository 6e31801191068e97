package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns a seed into a service whose platform and virtual threads race: for monitors, and to load
 * and initialize classes. It needs JDK 25 to run, so only the stock JVM gets it.
 */
public final class Crowd {
  private static final String[] SECTIONS = Generator.resource("crowd.txt").split("----\n", -1);
  private static final String SERVICE = SECTIONS[0];
  private static final String CLASSES_OF_AN_ERA = SECTIONS[1];
  private static final String PLUGIN = SECTIONS[2];
  private static final List<String> ACTS_ALONE = SECTIONS[3].lines().toList();
  private static final List<String> ACTS_TOGETHER = SECTIONS[4].lines().toList();
  private static final List<String> AROUND_ACTS_ALONE = SECTIONS[5].lines().toList();
  private static final List<String> AROUND_ANY_ACT = SECTIONS[6].lines().toList();
  private static final Pattern CHOICE = Pattern.compile("\\[\\[(.*?)]](?!])");

  /** As a word's last letter, and never as an operator. */
  private static final Pattern ERA = Pattern.compile("(?<=\\w)%|(?<=[(=+] ?)%");

  private static final String SIGNATURE =
      "static long %s(Round round, int w, int x, long r) throws Throwable {\n%s\nreturn r; }\n";
  private static final int ERAS = 4;
  private static final int JOBS = 3;
  private static final int SETTINGS = 4;

  private final Dice dice;
  private final StringBuilder methods = new StringBuilder();
  private int names;

  private Crowd(long seed) {
    dice = new Dice(seed);
  }

  public static Scenario scenario(long seed) {
    Crowd crowd = new Crowd(seed);
    return new Scenario(
        crowd.source(),
        crowd.history(Outline.EDITIONS.get(0)),
        crowd.history(crowd.dice.pick(Outline.EDITIONS)));
  }

  private String source() {
    StringBuilder text = new StringBuilder(SERVICE);
    for (int era = 0; era < ERAS; era++) {
      text.append(ERA.matcher(CLASSES_OF_AN_ERA).replaceAll("" + era));
    }
    for (int job = 0; job < JOBS; job++) {
      method("job" + job, acts(dice.between(2, 4), 2));
    }
    text.append("public class Jobs {\n").append(methods).append("}\n");
    text.append("package plugins;\nimport a.*;\n");
    for (int era = 1; era < ERAS; era++) {
      for (String edition : Outline.EDITIONS) {
        text.append(ERA.matcher(PLUGIN).replaceAll("" + era).replace("EDITION", edition));
      }
    }
    return CHOICE
        .matcher(text)
        .replaceAll(
            choice ->
                Matcher.quoteReplacement(dice.pick(List.of(choice.group(1).split("\\|", -1)))));
  }

  private void method(String name, String body) {
    methods.append(SIGNATURE.formatted(name, body));
  }

  private String acts(int count, int nesting) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < count; i++) {
      text.append(around(AROUND_ANY_ACT, act(nesting))).append('\n');
    }
    return text.toString();
  }

  private String act(int nesting) {
    if (nesting > 0 && dice.percent(20)) {
      String name = "part" + names++;
      method(name, acts(dice.between(1, 2), nesting - 1));
      return "r = " + name + "(round, w, x, r);";
    }
    if (dice.percent(30)) {
      return dice.pick(ACTS_TOGETHER);
    }
    String act = dice.pick(ACTS_ALONE);
    return dice.percent(25) ? around(AROUND_ACTS_ALONE, act) : act;
  }

  private String around(List<String> wrappers, String body) {
    return dice.pick(wrappers).replace("#", "" + names++).replace("BODY", body);
  }

  /** Each era brings new classes once the code that they may upset is hot. */
  private History history(String edition) {
    Map<String, String> settings = new TreeMap<>();
    for (int i = 0; i < SETTINGS; i++) {
      settings.put("s" + i, dice.word("1 1 1 1 1 0 2 3"));
    }
    List<String> requests = new ArrayList<>();
    for (int era = 0; era < ERAS; era++) {
      requests.add("era " + era);
      for (int calls = dice.between(3, 6); calls > 0; calls--) {
        requests.add(
            "call %d %s %d".formatted(dice.below(JOBS), dice.word("v v p m"), dice.below(3)));
      }
    }
    return new History(settings, edition, requests);
  }
}
