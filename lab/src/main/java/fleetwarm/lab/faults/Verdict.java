package fleetwarm.lab.faults;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each rule was put to the test, and how it fared. */
final class Verdict {
  private static final int EXAMPLES = 4;

  private static final class Score {
    long checks;
    long violations;
    long longestUs;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Rule, Score> scores = new EnumMap<>(Rule.class);

  void expect(Rule rule, boolean holds, Supplier<String> evidence) {
    Score score = score(rule);
    score.checks++;
    // Examples are spread out, as one cause tends to break a rule many times in a row.
    if (!holds && Long.bitCount(++score.violations) == 1) {
      score.examples.add(evidence.get());
    }
  }

  void took(Rule rule, long us) {
    score(rule).longestUs = Math.max(score(rule).longestUs, us);
  }

  Set<Rule> broken() {
    Set<Rule> broken = EnumSet.allOf(Rule.class);
    broken.removeIf(rule -> score(rule).violations == 0);
    return broken;
  }

  void print(PrintStream out) {
    for (Rule rule : Rule.values()) {
      Score score = score(rule);
      String result = score.violations > 0 ? "BROKEN" : score.checks > 0 ? "held" : "untested";
      out.printf(Locale.ROOT, "%-8s %s (", result, rule.promise);
      if (score.violations > 0) {
        out.printf(Locale.ROOT, "%,d of ", score.violations);
      }
      out.printf(Locale.ROOT, "%,d checks", score.checks);
      out.println(score.longestUs > 0 ? ", longest " + score.longestUs / 1000 + " ms)" : ")");
      int stride = Math.max(1, (score.examples.size() + EXAMPLES - 1) / EXAMPLES);
      for (int i = 0; i < score.examples.size(); i += stride) {
        out.println("           " + score.examples.get(i));
      }
    }
  }

  private Score score(Rule rule) {
    return scores.computeIfAbsent(rule, unused -> new Score());
  }
}
