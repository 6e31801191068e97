package fleetwarm.client;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import java.util.List;

/**
 * What the seeders before this one have left under its name.
 *
 * @param namedAtS when any build last got the name, by the clock of whoever gave it
 * @param round the last of this build's seeded shares
 */
record Forerunners(long namedAtS, long round) {
  static Forerunners in(List<NodeStatus> statuses, String name, Hash fingerprint) {
    long namedAtS = 0;
    long round = 0;
    for (NodeStatus status : statuses) {
      for (NodeStatus.Build build : status.builds()) {
        namedAtS = Math.max(namedAtS, build.notes().namedAtS(name));
        if (build.fingerprint().equals(fingerprint)) {
          round = Math.max(round, build.notes().lastRound(name));
        }
      }
    }
    return new Forerunners(namedAtS, round);
  }

  /**
   * The second that a seeder's name must bear to come after theirs, whatever its clock says. Only a
   * name that was given while it waited for the cache stays the later one.
   */
  long turnOf(long startS, long nowS) {
    return namedAtS > startS && namedAtS < nowS ? startS : Math.max(startS, namedAtS + 1);
  }
}
