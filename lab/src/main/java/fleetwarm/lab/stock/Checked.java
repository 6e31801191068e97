package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Answers;
import fleetwarm.lab.services.Script;
import java.util.List;

/** A job, and what plain {@code java} answers to each of its scripts. */
public record Checked(Job job, List<Script> responses) {
  /** For one run. */
  List<Answers> answers() {
    return responses.stream().map(Answers::expecting).toList();
  }
}
