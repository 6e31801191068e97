package fleetwarm.node.replica;

import java.util.List;

/** Keeps this start marked until a peer has seen it. From then on {@link Runs#lackOneOf} tells. */
final class UnseenStart {
  private final StartMarks marks;
  private final long run;
  private final boolean isRepeat;

  /** Earlier starts may have left marks too, if no peer saw them. */
  private List<Position> marked;

  UnseenStart(StartMarks marks, Runs runs) {
    this.marks = marks;
    run = runs.current();
    marked = runs.past();
    isRepeat = !marked.isEmpty() && !marks.leaveAfter(marked.get(marked.size() - 1).run());
  }

  /** Whether the node has started from this state of its disk before. */
  boolean isRepeat() {
    return isRepeat;
  }

  void hear(Greeting caller) {
    if (!marked.isEmpty() && caller.sightings().stream().anyMatch(seen -> seen.run() == run)) {
      marked.forEach(past -> marks.clearAfter(past.run()));
      marked = List.of();
    }
  }
}
