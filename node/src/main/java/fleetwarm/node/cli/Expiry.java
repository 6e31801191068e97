package fleetwarm.node.cli;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Applies a policy. Whatever that says, a build stays if it is pinned, running or the newest. */
record Expiry(Policy policy, Set<Hash> running, long nowMs) {
  /** Takes all builds, the last used first. Any of them may have been used up to the gap. */
  List<Build> choose(List<Build> builds, long gapMs) {
    Set<Hash> newest = Newest.among(builds);
    Lineages lineages = new Lineages(/* isOneService= */ false, gapMs);
    List<Build> chosen =
        new ArrayList<>(
            Culling.choose(
                builds,
                build -> {
                  Policy.Rule rule = policy.ruleFor(build);
                  return !lineages.keeps(build, rule.keepLast())
                      && !newest.contains(build.fingerprint())
                      && !running.contains(build.fingerprint())
                      && nowMs - Math.max(build.lastUsedEpochMs(), gapMs)
                          >= rule.unusedFor().toMillis();
                }));
    OldAotCaches.unused(builds, gapMs, nowMs).stream()
        .filter(each -> each.notes().attachedTo().stream().noneMatch(running::contains))
        .filter(each -> each.service().isEmpty() || !policy.ruleFor(each).equals(Policy.Rule.NEVER))
        .forEach(chosen::add);
    return chosen;
  }

  static void warnOfUndated(List<Build> builds, PrintWriter err) {
    int count = Newest.unordered(builds).size();
    if (count > 0) {
      err.printf(
          "Warning: builds whose order no node has noted are kept until their service has a newer one (%d).%n",
          count);
    }
    int doubtful = Newest.countInDoubt(builds);
    if (doubtful > 0) {
      err.printf(
          "Warning: builds are kept that may be the newest, if the later ones are rollbacks to retired builds whose code no node knows (%d). 'retire --keep-last' takes them all the same.%n",
          doubtful);
    }
  }
}
