package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members of a cluster in one <em>generation</em>. Each generation has one member more or fewer
 * than the last, so every majority of the one meets every majority of the other.
 *
 * @param generation 0 for the members that founded the cluster
 * @param seats in the order of their indexes
 * @param newcomerRun if this generation has added a member, the id of the process that was invited
 * @param former the names that were removed last, by which a repeated removal is told from a
 *     misspelt one
 */
public record Roster(int generation, List<Seat> seats, long newcomerRun, List<String> former) {
  /** Where a relay, which has no key, gets the members' names, one to a line. */
  public static final String PATH = "/members";

  public static final int MOST_MEMBERS = 7;

  /** With fewer, one lost disk could take all copies of an entry, or of a later roster. */
  public static final int FEWEST_TO_CHANGE = 3;

  public static final int LAST_GENERATION = Short.MAX_VALUE;

  /**
   * One member.
   *
   * @param index stays as it is for as long as the member does, and is given out again after that
   * @param since the generation that added it
   */
  public record Seat(int index, String name, int since) {}

  public static Roster ofFounders(List<String> names) {
    List<Seat> seats = new ArrayList<>();
    for (String name : names) {
      seats.add(new Seat(seats.size(), name, 0));
    }
    return new Roster(0, seats, 0, List.of());
  }

  public int size() {
    return seats.size();
  }

  public int majority() {
    return size() / 2 + 1;
  }

  public List<String> names() {
    List<String> names = new ArrayList<>();
    for (Seat seat : seats) {
      names.add(seat.name());
    }
    return names;
  }

  public @Nullable Seat seatOf(String name) {
    int place = names().indexOf(name);
    return place < 0 ? null : seats.get(place);
  }

  /** The member that this generation has added, if it has. */
  public @Nullable Seat newcomer() {
    for (Seat seat : seats) {
      if (generation > 0 && seat.since() == generation) {
        return seat;
      }
    }
    return null;
  }

  /** The {@link Member#cluster} of this generation, in the cluster that formed under this id. */
  public long idIn(long cluster) {
    return cluster + generation;
  }

  /** The next generation, with the process of that run as a member. */
  public Roster with(String name, long run) {
    int index = 0;
    while (index < size() && seats.get(index).index() == index) {
      index++;
    }
    List<Seat> more = new ArrayList<>(seats);
    more.add(index, new Seat(index, name, generation + 1));
    return new Roster(generation + 1, more, run, former);
  }

  /** The next generation, without that member. */
  public Roster without(String name) {
    List<Seat> fewer = new ArrayList<>(seats);
    fewer.remove(names().indexOf(name));
    List<String> gone = new ArrayList<>(former);
    gone.add(name);
    if (gone.size() > MOST_MEMBERS) {
      gone.remove(0);
    }
    return new Roster(generation + 1, fewer, 0, gone);
  }

  public static Roster read(ByteReader in) {
    int generation = in.below(LAST_GENERATION + 1);
    Roster roster = new Roster(generation, new ArrayList<>(), in.unsigned(), new ArrayList<>());
    int lastIndex = -1;
    for (int left = in.below(MOST_MEMBERS + 1); left > 0; left--) {
      Seat seat = new Seat(in.below(MOST_MEMBERS), in.string(), in.below(generation + 1));
      if (seat.index() <= lastIndex || roster.seatOf(seat.name()) != null) {
        throw new MalformedException("a list of members has a seat or a name twice");
      }
      lastIndex = seat.index();
      roster.seats.add(seat);
    }
    if (roster.size() < (generation == 0 ? 1 : FEWEST_TO_CHANGE)) {
      throw new MalformedException("a list of members is too short");
    }
    for (int left = in.below(MOST_MEMBERS + 1); left > 0; left--) {
      roster.former.add(in.string());
    }
    return roster;
  }

  public void write(ByteWriter out) {
    out.unsigned(generation).unsigned(newcomerRun).unsigned(size());
    for (Seat seat : seats) {
      out.unsigned(seat.index()).string(seat.name()).unsigned(seat.since());
    }
    out.unsigned(former.size());
    for (String name : former) {
      out.string(name);
    }
  }

  static @Nullable Roster readIfAny(ByteReader in) {
    return Fields.readFlag(in) ? read(in) : null;
  }

  static void writeIfAny(@Nullable Roster roster, ByteWriter out) {
    Fields.writeFlag(out, roster != null);
    if (roster != null) {
      roster.write(out);
    }
  }
}
