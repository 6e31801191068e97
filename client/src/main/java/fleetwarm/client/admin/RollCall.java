package fleetwarm.client.admin;

import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Roster.Seat;
import fleetwarm.protocol.Seating;
import java.util.List;
import java.util.Map;

/**
 * The members at one time, and what they and the nodes that are to join said of themselves.
 *
 * @param cluster the id under which it formed
 * @param answers by the name that was called
 */
public record RollCall(long cluster, Roster roster, Map<String, Seating> answers) {
  /** Whether that member counts for majorities. */
  public boolean votes(String name) {
    Seating told = answers.get(name);
    return told != null && isOfTheCluster(name, told) && told.receipt().confirmed();
  }

  /** Whether that member or guest has all that was saved before the last change. */
  public boolean isCaughtUp(String name) {
    Seating told = answers.get(name);
    return told != null
        && isOfTheCluster(name, told)
        && told.roster().equals(roster)
        && told.isCaughtUp();
  }

  /** Whether a majority has, so that the last change is complete. */
  public boolean isSettled() {
    return roster.names().stream().filter(name -> votes(name) && isCaughtUp(name)).count()
        >= roster.majority();
  }

  /** Those of the next members that would not vote. */
  public List<String> missingFrom(Roster next) {
    return next.seats().stream()
        .filter(seat -> !votes(seat.name()) && !isInvited(seat, next))
        .map(Seat::name)
        .toList();
  }

  /** Whether a majority of them would. */
  public boolean isViable(Roster next) {
    return next.size() - missingFrom(next).size() >= next.majority();
  }

  private boolean isInvited(Seat seat, Roster next) {
    Seating told = answers.get(seat.name());
    return told != null && told.run() == next.newcomerRun() && isCaughtUp(seat.name());
  }

  private boolean isOfTheCluster(String name, Seating told) {
    return told.cluster() == cluster && told.name().equals(name);
  }
}
