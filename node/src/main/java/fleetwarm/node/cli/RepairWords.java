package fleetwarm.node.cli;

import fleetwarm.protocol.Repair;
import java.time.Instant;
import java.util.Optional;

/** Puts the state of a build's repair into words. */
final class RepairWords {
  private RepairWords() {}

  /** Gives nothing if there is nothing to tell. */
  static Optional<String> of(Repair repair) {
    String words =
        switch (repair.stage()) {
          case NONE -> "";
          case SLOW -> "Found slow at %s. Its next starts seed it again.";
          case RESEEDED -> "Was slow at about %s, and has been seeded again.";
          case STAYS_SLOW -> "Found slow again at %s.";
          case RESEED_ASKED -> "Its next starts seed it again, as was asked at %s.";
        };
    return Optional.of(words.formatted(Instant.ofEpochSecond(repair.sinceS())))
        .filter(text -> !text.isEmpty());
  }
}
