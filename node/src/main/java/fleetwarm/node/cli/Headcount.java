package fleetwarm.node.cli;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the instances that confirm a revocation. One that has ended must not count beside its
 * replacement, or the two would hide a frozen one.
 */
final class Headcount {
  /** The instance had confirmed by the first time, and still ran at the second. */
  private record Life(long fromMs, long untilMs) {
    Life and(Life other) {
      return new Life(Math.min(fromMs, other.fromMs), Math.max(untilMs, other.untilMs));
    }

    boolean spans(long atMs) {
      return fromMs <= atMs && atMs <= untilMs;
    }
  }

  private final Map<Long, Life> lives = new HashMap<>();

  /** Takes the ages that a node has told at some moment between these times. */
  void take(Map<Long, Long> agesMs, long askedAtMs, long answeredAtMs) {
    agesMs.forEach(
        (id, ageMs) -> lives.merge(id, new Life(answeredAtMs, askedAtMs - ageMs), Life::and));
  }

  int all() {
    return lives.size();
  }

  /** The most that have surely run at one moment, each after it had confirmed. */
  int atOnce() {
    return lives.values().stream()
        .mapToLong(Life::fromMs)
        .distinct()
        .mapToInt(atMs -> (int) lives.values().stream().filter(life -> life.spans(atMs)).count())
        .max()
        .orElse(0);
  }
}
