package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin;
import fleetwarm.client.RetireException;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** What {@code retire} and {@code expire} share: settling a choice of builds, and retiring one. */
final class Culling {
  private Culling() {}

  /**
   * Those of all builds that pass the test and may go. It asks in turn about each that is neither
   * pinned nor revoked.
   */
  static List<Build> choose(List<Build> builds, Predicate<Build> goes) {
    List<Build> chosen = new ArrayList<>();
    List<Build> left = new ArrayList<>();
    for (Build build : builds) {
      boolean isHeld = build.notes().pinned() || build.notes().revoked();
      (!isHeld && goes.test(build) && build.bytes() > 0 ? chosen : left).add(build);
    }
    chosen.removeIf(build -> build.entries() == 0 && overrules(build, left));
    return chosen;
  }

  /** Without a failed seeder's note, {@code await} would pass for the name's earlier build. */
  private static boolean overrules(Build build, List<Build> others) {
    return build.notes().notes().stream()
        .map(Run::of)
        .filter(Objects::nonNull)
        .anyMatch(run -> run.turn() > lastTurn(run.name(), others).orElse(Long.MAX_VALUE));
  }

  private static OptionalLong lastTurn(String name, List<Build> builds) {
    return builds.stream()
        .flatMap(build -> build.notes().runs(name).stream())
        .mapToLong(Run::turn)
        .max();
  }

  static String wouldRetire(Build build) {
    return "would retire " + Survey.title(build) + ", which holds " + Units.size(build.bytes());
  }

  /**
   * Retires a build unless it has changed since it was chosen, or been used after a time.
   *
   * @param mayBeSpared whether that is an answer, and no failure
   * @return what became of the build
   */
  static String retire(CacheAdmin admin, Build chosen, long cutoffMs, boolean mayBeSpared)
      throws IOException, InterruptedException {
    String title = Survey.title(chosen);
    try {
      long epoch = admin.retire(chosen.fingerprint(), now -> objection(chosen, now, cutoffMs));
      return "retired " + title + "; its epoch is now " + epoch;
    } catch (RetireException e) {
      if (e.fate() != RetireException.Fate.SPARED) {
        throw new IOException(title + ": " + e.getMessage(), e);
      } else if (!mayBeSpared) {
        throw new IOException(title + " " + e.getMessage(), e);
      }
      return "kept " + title + ", which " + e.getMessage();
    }
  }

  private static String objection(Build chosen, Build now, long cutoffMs) {
    if (now.epoch() != chosen.epoch()) {
      return "has been retired meanwhile";
    } else if (!chosen.notes().names().containsAll(now.notes().names())) {
      return "has got another name meanwhile";
    }
    return now.lastSeenInUseEpochMs() > cutoffMs ? "has been used meanwhile" : "";
  }
}
