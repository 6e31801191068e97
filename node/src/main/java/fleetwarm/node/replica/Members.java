package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Roster.Seat;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a cluster, and which of them this node is.
 *
 * @param seat null for a <em>guest</em>: a node that is not a member yet, or no longer
 * @param digest equal for nodes that have the same roster
 */
public record Members(Roster roster, String selfName, @Nullable Seat seat, long digest) {
  public static final int MAX_COUNT = Roster.MOST_MEMBERS;

  /** What a guest has in place of its seat's index. */
  static final int NO_SEAT = MAX_COUNT;

  /** Founders, whose names must be sorted, so that every node numbers them alike. */
  public Members(List<String> names, int self) {
    this(Roster.ofFounders(names), names.get(self));
  }

  Members(Roster roster, String selfName) {
    this(roster, selfName, roster.seatOf(selfName), digestOf(roster));
  }

  /** Takes the names in any order. A cluster that has formed may have come to four or six. */
  public static Members of(List<String> names, String self) {
    List<String> sorted = names.stream().distinct().sorted().toList();
    if (sorted.size() != names.size()) {
      throw new IllegalArgumentException("a member is listed twice in " + names);
    }
    if (sorted.size() < Roster.FEWEST_TO_CHANGE || sorted.size() > MAX_COUNT) {
      checkCount(sorted.size());
    }
    if (!sorted.contains(self)) {
      throw new IllegalArgumentException(
          self + " is not among the members " + sorted + "; name this node with --advertise");
    }
    return new Members(sorted, sorted.indexOf(self));
  }

  /** An even count would survive no more failures than the odd one below it. */
  public static void checkCount(int count) {
    if (count < 1 || count % 2 == 0 || count > MAX_COUNT) {
      throw new IllegalArgumentException("a cluster has 1, 3, 5 or 7 members, not " + count);
    }
  }

  public List<String> names() {
    return roster.names();
  }

  /** The index of this node's seat. */
  public int self() {
    return seat == null ? NO_SEAT : seat.index();
  }

  public int count() {
    return roster.size();
  }

  public int majority() {
    return roster.majority();
  }

  int generation() {
    return roster.generation();
  }

  boolean isGuest() {
    return seat == null;
  }

  /** Whether releases that know no changes of members can read them. */
  boolean areFounders() {
    return generation() == 0 && !isGuest();
  }

  /** How many members have each saved entry. Just after a change, half of an even number do. */
  int fewestCopies() {
    return (count() + 1) / 2;
  }

  /** Each list of founders that has this node, and only some of the others. */
  List<Members> shorterLists() {
    return IntStream.range(1, (1 << count()) - 1)
        .mapToObj(
            bits -> BitSet.valueOf(new long[] {bits}).stream().mapToObj(names()::get).toList())
        .filter(some -> some.contains(selfName))
        .map(some -> new Members(some, some.indexOf(selfName)))
        .toList();
  }

  String nameAt(int index) {
    return roster.seats().stream()
        .filter(each -> each.index() == index)
        .map(Seat::name)
        .findAny()
        .orElse("one that is no member");
  }

  private static long digestOf(Roster roster) {
    ByteWriter out = new ByteWriter();
    roster.names().forEach(out::string);
    if (roster.generation() > 0) {
      roster.write(out);
    }
    return Hash.of(out.toByteArray()).prefix();
  }

  static Members read(ByteReader in) {
    List<String> founders = Lists.read(in, ByteReader::string);
    return founders.isEmpty()
        ? new Members(Roster.read(in), in.string())
        : new Members(founders, in.below(MAX_COUNT));
  }

  void write(ByteWriter out) {
    if (areFounders()) {
      Lists.write(out, names(), (name, to) -> to.string(name));
      out.unsigned(self());
    } else {
      roster.write(out.unsigned(0));
      out.string(selfName);
    }
  }
}
