package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Answers;
import fleetwarm.lab.measure.Load;
import fleetwarm.lab.measure.Timetable;
import fleetwarm.lab.services.Script;
import java.util.List;

/** A job, and what plain {@code java} answers to each of its scripts. */
public record Checked(Job job, List<Script> responses) implements Work {
  @Override
  public Load load(String address) {
    return new Busy(job, answers()).load(address);
  }

  /** The same requests and answers, at a fixed rate. */
  public Work on(Timetable timetable) {
    if (!job.isServer()) {
      return Work.of(
          job, address -> Load.overPipes(job.requests().get(0), answers().get(0), timetable));
    }
    return Work.of(job, address -> Load.onTimetable(address, job.requests(), answers(), timetable));
  }

  private List<Answers> answers() {
    return responses.stream().map(Answers::expecting).toList();
  }
}
