package fleetwarm.lab.faults;

import fleetwarm.lab.measure.Figures;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.function.Supplier;

/** How often each rule was put to the test, and how it fared. */
final class Verdict {
  private static final int EXAMPLES = 4;

  private static final class Score {
    long checks;
    long violations;
    final List<Long> tookUs = new ArrayList<>();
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
    score(rule).tookUs.add(us);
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
      out.println(score.tookUs.isEmpty() ? ")" : times(score) + ")");
      int stride = Math.max(1, (score.examples.size() + EXAMPLES - 1) / EXAMPLES);
      for (int i = 0; i < score.examples.size(); i += stride) {
        out.println("           " + score.examples.get(i));
      }
    }
  }

  private static String times(Score score) {
    DoubleFunction<String> ms =
        share ->
            Figures.format(
                Figures.percentile(score.tookUs.stream().mapToDouble(us -> us / 1e3), share), 0);
    return ", median %s, p99 %s, longest %s ms"
        .formatted(ms.apply(0.5), ms.apply(0.99), ms.apply(1));
  }

  private Score score(Rule rule) {
    return scores.computeIfAbsent(rule, unused -> new Score());
  }
}
