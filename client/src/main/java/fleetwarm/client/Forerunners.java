package fleetwarm.client;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Run;
import java.util.List;

/** Orders a seeder's run among the others of its name, as the nodes show them. */
public record Forerunners(List<NodeStatus> statuses) {
  /**
   * Puts a run after them all, whatever its clock says. Only one that started while this waited for
   * the cache stays the later one.
   */
  public Run after(Run run, long nowMs) {
    long last = 0;
    for (NodeStatus status : statuses) {
      for (NodeStatus.Build build : status.builds()) {
        for (Run other : build.notes().runs(run.name())) {
          last = Math.max(last, other.turn());
        }
      }
    }
    return last > run.turn() && last < nowMs ? run : run.inTurn(Math.max(run.turn(), last + 1));
  }

  /** Lets a final note speak for the twins in its build that have started meanwhile. */
  Run abreast(Run run, Hash fingerprint) {
    long last = run.turn();
    for (NodeStatus status : statuses) {
      for (NodeStatus.Build build : status.builds()) {
        for (Run other : build.notes().runs(run.name())) {
          if (other.isTwinOf(run) && build.fingerprint().equals(fingerprint)) {
            last = Math.max(last, other.turn());
          }
        }
      }
    }
    return run.inTurn(last);
  }
}
