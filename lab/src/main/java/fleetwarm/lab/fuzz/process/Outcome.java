package fleetwarm.lab.fuzz.process;

import fleetwarm.lab.fuzz.program.Transcript;
import java.util.List;
import java.util.Map;

/**
 * What a process printed and published.
 *
 * @param counts the tiering's statistics, and those of the stress and the audit
 */
public record Outcome(
    Transcript transcript, List<Published> published, Map<String, Number> counts) {
  public static final String STEPS = "steps";
  public static final String EXIT_POINTS = "most_exit_points";

  public long count(String name) {
    return counts.getOrDefault(name, 0).longValue();
  }
}
