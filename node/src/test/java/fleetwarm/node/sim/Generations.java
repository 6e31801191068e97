package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.protocol.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The rosters that any node has had, and which losses of data each allows. */
final class Generations {
  final List<Roster> all = new ArrayList<>();

  private final List<SimNode> nodes;
  private final List<Roster> proposed = new ArrayList<>();
  private int firstOpen;

  Generations(List<SimNode> nodes, Roster founders) {
    this.nodes = nodes;
    all.add(founders);
  }

  void onRoster(Roster roster) {
    int generation = roster.generation();
    if (generation == all.size()) {
      all.add(roster);
      proposed.clear();
      firstOpen = generation - 1;
    }
    check(
        generation == 0 || roster.equals(all.get(generation)),
        () -> "two rosters have won: " + roster + " and " + all.get(generation));
  }

  Roster latest() {
    return all.get(all.size() - 1);
  }

  /** All members have had all entries since the last change. */
  void onConverged() {
    firstOpen = latest().generation();
  }

  List<SimNode> machines(Roster roster) {
    return roster.names().stream().map(name -> nodes.get(SimNode.indexOf(name))).toList();
  }

  /** The members after the last change, and before it. */
  List<List<SimNode>> lastTwo() {
    return List.of(machines(latest()), machines(all.get(Math.max(0, all.size() - 2))));
  }

  /** No operator asks for members of which half already lack their data. */
  boolean mayPropose(Roster next) {
    boolean may = lacking(next, Generations::hasLostData) <= minority(next);
    if (may && next.generation() == all.size()) {
      proposed.add(next);
    }
    return may;
  }

  /**
   * A minority is one of the members before a change, and after it. And no node can tell that a
   * past list is past, if all who left it are blank again, or most are and one of those has an old
   * disk.
   */
  boolean leavesAMinority(SimNode node, boolean isOld) {
    Predicate<SimNode> lost = each -> each.equals(node) || hasLostData(each);
    boolean anyIsOld =
        isOld || nodes.stream().anyMatch(each -> each.hasOldDisk || each.twin != null);
    List<Roster> open = new ArrayList<>(all.subList(firstOpen, all.size()));
    open.addAll(proposed);
    return open.stream().allMatch(roster -> lacking(roster, lost) <= minority(roster))
        && all.stream()
            .allMatch(
                roster ->
                    machines(roster).stream().filter(lost).count()
                        <= (anyIsOld ? minority(roster) : roster.size() - 1));
  }

  /** A member that was added lacks its data until it is confirmed, but for the latest. */
  private long lacking(Roster roster, Predicate<SimNode> lost) {
    return roster.seats().stream()
        .filter(
            seat -> {
              SimNode node = nodes.get(SimNode.indexOf(seat.name()));
              return lost.test(node)
                  || (!seat.equals(node.confirmedIn) && !seat.equals(roster.newcomer()));
            })
        .count();
  }

  private static boolean hasLostData(SimNode node) {
    return node.lostData || node.twin != null;
  }

  static int minority(Roster roster) {
    return (roster.size() - 1) / 2;
  }
}
