package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.lab.fuzz.program.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns a seed into a build, and plugins that were compiled against an older form of it: members
 * have since gone, changed their kind or their access, and types their supertypes.
 */
public final class Upgrade {
  private static final String[] SECTIONS = Generator.resource("upgrade.txt").split("----\n", -1);
  private static final String TYPES = SECTIONS[0];
  private static final List<String> USES = SECTIONS[1].lines().toList();
  private static final List<String> MEMBERS = SECTIONS[2].lines().toList();
  private static final String MAIN = SECTIONS[3];
  private static final Pattern CHOICE = Pattern.compile("\\[\\[(.*?)]]");
  private static final String OLD_NAME = "%";
  private static final int PLUGINS = 3;
  private static final int USES_PER_PLUGIN = 5;

  private final Dice dice;

  private Upgrade(long seed) {
    dice = new Dice(seed);
  }

  public static Scenario scenario(long seed) {
    Upgrade upgrade = new Upgrade(seed);
    return new Scenario(
        upgrade.source(),
        upgrade.history(Outline.EDITIONS.get(0)),
        upgrade.history(upgrade.dice.pick(Outline.EDITIONS)));
  }

  private String source() {
    StringBuilder older = new StringBuilder(types(0));
    older.append("package plugins;\nimport c.*; import java.util.function.*;\n");
    for (int i = 0; i < PLUGINS; i++) {
      for (String edition : Outline.EDITIONS) {
        older.append(plugin("P" + i + Program.EDITION_MARK + edition));
      }
    }
    return older.toString().replace(OLD_NAME, Program.STAND_IN)
        + types(dice.between(10, 45)).replace(OLD_NAME, "")
        + MAIN;
  }

  private String types(int percentChanged) {
    return CHOICE
        .matcher(TYPES)
        .replaceAll(
            choice -> {
              List<String> forms = alternatives(choice.group(1));
              int form = dice.percent(percentChanged) ? dice.between(1, forms.size() - 1) : 0;
              return Matcher.quoteReplacement(forms.get(form));
            });
  }

  private String plugin(String name) {
    StringBuilder text = new StringBuilder("public class " + name);
    text.append(" extends ").append(dice.word("Top% Mid%")).append(" implements IntBinaryOperator");
    for (String type : List.of("Wide%", "Rival%", "Tag%")) {
      text.append(dice.percent(type.equals("Wide%") ? 60 : 30) ? ", " + type : "");
    }
    text.append(" {\npublic int size(int x) { return x + 50; }\n");
    for (String member : MEMBERS) {
      text.append(dice.percent(45) ? dice.pick(alternatives(member)) + "\n" : "");
    }
    text.append("public int applyAsInt(int which, int x) {\n");
    for (int i = 0; i < USES_PER_PLUGIN; i++) {
      text.append("if (which == ").append(i).append(") return use").append(i).append("(x);\n");
    }
    text.append("return 0; }\n");
    for (int i = 0; i < USES_PER_PLUGIN; i++) {
      text.append("int use" + i + "(int x) { return " + dice.pick(USES) + "; }\n");
    }
    return text.append("}\n").toString();
  }

  /** Each plugin is loaded once the code that it may upset is hot. */
  private History history(String edition) {
    List<String> requests = new ArrayList<>();
    int first = dice.below(PLUGINS);
    for (int era = 0; era <= PLUGINS; era++) {
      int plugin = (first + era) % PLUGINS;
      requests.add("load " + plugin + " 0 0");
      for (int calls = dice.between(15, 40); calls > 0; calls--) {
        requests.add("call " + plugin + " " + dice.below(USES_PER_PLUGIN) + " " + dice.below(3));
      }
    }
    return new History(Map.of(), edition, requests);
  }

  private static List<String> alternatives(String text) {
    return List.of(text.split("\\|", -1));
  }
}
