package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * The starts of this node that its disk remembers, oldest first.
 *
 * @param past the end of each earlier run
 * @param unverified how many of the last past runs may have acknowledged something that the disk
 *     lacks. Confirming the node verifies them all.
 */
record Runs(List<Position> past, int unverified, long current) {
  static final int REMEMBERED = 32;

  static Runs first(long run) {
    return new Runs(List.of(), 0, run);
  }

  /** Ends the current run where the log now ends, and begins another. */
  Runs next(long logEnd, long run) {
    List<Position> ended = new ArrayList<>(past);
    ended.add(new Position(current, logEnd));
    List<Position> kept = Lists.last(ended, REMEMBERED);
    return new Runs(kept, Math.min(unverified + 1, kept.size()), run);
  }

  /** Whether that run was the one just before the current. */
  boolean follows(long run) {
    return !past.isEmpty() && past.get(past.size() - 1).run() == run;
  }

  Runs verified() {
    return new Runs(past, 0, current);
  }

  /** How much of today's log was certainly read by someone who reached {@code position}. */
  long translate(Position position) {
    if (position.run() == current) {
      return position.sequence();
    }
    int index = indexOf(position.run());
    return index < 0 ? 0 : Math.min(position.sequence(), past.get(index).sequence());
  }

  /**
   * Whether a peer has read further in a run than the disk has, which proves that the disk went
   * back in time. Runs up to the last confirmation prove nothing, since that loss was made good;
   * otherwise a peer back from a long absence could unseat a majority.
   */
  boolean areBehind(List<Position> sightings) {
    for (Position sighting : sightings) {
      int index = indexOf(sighting.run());
      if (index >= past.size() - unverified && sighting.sequence() > past.get(index).sequence()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a peer has read a run that this disk does not know, and that came after the last run
   * that was confirmed. The disk has then gone back to before that start.
   */
  boolean lackOneOf(List<Position> sightings) {
    boolean isLacking = false;
    for (Position sighting : sightings) {
      int index = indexOf(sighting.run());
      if (index >= 0 && index <= past.size() - unverified) {
        isLacking = false;
      } else if (index < 0 && sighting.run() != current) {
        isLacking = !past.isEmpty();
      }
    }
    return isLacking;
  }

  private int indexOf(long run) {
    for (int i = 0; i < past.size(); i++) {
      if (past.get(i).run() == run) {
        return i;
      }
    }
    return -1;
  }

  static Runs read(ByteReader in) {
    return new Runs(Lists.read(in, Position::read), in.below(REMEMBERED + 1), in.unsigned());
  }

  void write(ByteWriter out) {
    Lists.write(out, past, Position::write);
    out.unsigned(unverified).unsigned(current);
  }
}
