package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.RetireException;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** What {@code retire} and {@code expire} share: settling a choice of builds, and retiring them. */
final class Culling {
  private final CacheAdmin admin;
  private final boolean isDryRun;
  private final PrintWriter out;

  Culling(CacheAdmin admin, boolean isDryRun, PrintWriter out) {
    this.admin = admin;
    this.isDryRun = isDryRun;
    this.out = out;
  }

  /**
   * Those of all builds that pass the test and may go. It asks in turn about each that is not
   * pinned, revoked or one of the {@link OldAotCaches}.
   */
  static List<Build> choose(List<Build> builds, Predicate<Build> goes) {
    List<Build> chosen = new ArrayList<>();
    List<Build> left = new ArrayList<>();
    for (Build build : builds) {
      boolean mayGo = !isHeld(build) && !OldAotCaches.include(build);
      (mayGo && goes.test(build) && build.bytes() > 0 ? chosen : left).add(build);
    }
    chosen.removeIf(build -> build.entries() == 0 && overrules(build, left));
    return chosen;
  }

  static boolean isHeld(Build build) {
    return build.notes().pinned() || build.notes().revoked();
  }

  /**
   * Without a failed seeder's note, {@code await} would pass for the name's earlier build, or for
   * its other cohorts.
   */
  private static boolean overrules(Build build, List<Build> others) {
    return build.notes().notes().stream()
        .map(Run::of)
        .filter(Objects::nonNull)
        .anyMatch(run -> overrules(run, others));
  }

  private static boolean overrules(Run run, List<Build> others) {
    List<Run> namesakes =
        others.stream().flatMap(build -> build.notes().runs(run.name()).stream()).toList();
    return run.turn() != 0
        && !namesakes.isEmpty()
        && namesakes.stream()
            .noneMatch(other -> other.cohort().equals(run.cohort()) && other.turn() >= run.turn());
  }

  /**
   * Retires a build unless it has changed since it was chosen, or been used after a time, and says
   * what became of it.
   *
   * @param mayBeSpared whether that is an answer, and no failure
   */
  void retire(Build chosen, long cutoffMs, boolean mayBeSpared)
      throws IOException, InterruptedException {
    String title = Survey.title(chosen);
    try {
      if (isDryRun) {
        out.println("would retire " + title + ", which holds " + Units.size(chosen.bytes()));
      } else {
        if (chosen.notes().revoked()) {
          admin.revoke(chosen); // A revocation of an earlier release would not outlast the retire.
        }
        long epoch = admin.retire(chosen.fingerprint(), now -> objection(chosen, now, cutoffMs));
        out.println("retired " + title + "; its epoch is now " + epoch);
      }
    } catch (RetireException e) {
      if (e.fate() != RetireException.Fate.SPARED) {
        throw new IOException(title + ": " + e.getMessage(), e);
      } else if (!mayBeSpared) {
        throw new IOException(title + " " + e.getMessage(), e);
      }
      out.println("kept " + title + ", which " + e.getMessage());
    }
  }

  /** Retires each unless it has been used since it was chosen. */
  void retireUnused(List<Build> chosen) throws IOException, InterruptedException {
    for (Build build : chosen) {
      retire(build, build.lastSeenInUseEpochMs(), /* mayBeSpared= */ true);
    }
  }

  private static String objection(Build chosen, Build now, long cutoffMs) {
    if (now.epoch() != chosen.epoch()) {
      return "has been retired meanwhile";
    } else if (now.notes().revoked() && !chosen.notes().revoked()) {
      return "has been revoked meanwhile";
    } else if (!chosen.notes().names().containsAll(now.notes().names())) {
      return "has got another name meanwhile";
    }
    return now.lastSeenInUseEpochMs() > cutoffMs ? "has been used meanwhile" : "";
  }
}
