package fleetwarm.node.cli;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Applies a policy. Whatever that says, a build stays if it is pinned, running or the newest. */
record Expiry(Policy policy, Set<Hash> running, long nowMs) {
  /** Takes all builds, the last used first. */
  List<Build> choose(List<Build> builds) {
    Set<Hash> newest = new HashSet<>();
    newest.addAll(firstOfEachService(builds, build -> build.notes().lastNamedAtS()));
    newest.addAll(firstOfEachService(builds, Expiry::lastSeededAt));
    Lineages lineages = new Lineages(/* isOneService= */ false);
    return Culling.choose(
        builds,
        build -> {
          Policy.Rule rule = policy.ruleFor(build);
          return !lineages.keeps(build, rule.keepLast())
              && !newest.contains(build.fingerprint())
              && !running.contains(build.fingerprint())
              && nowMs - build.lastUsedEpochMs() >= rule.unusedFor().toMillis();
        });
  }

  /** An older release may have run since, as after a rollback or while a deploy is held back. */
  private static List<Hash> firstOfEachService(List<Build> builds, ToLongFunction<Build> date) {
    Lineages lineages = new Lineages(/* isOneService= */ false);
    List<Hash> first = new ArrayList<>();
    for (Build build : builds.stream().sorted(Comparator.comparingLong(date).reversed()).toList()) {
      if (lineages.keeps(build, 1)) {
        first.add(build.fingerprint());
      }
    }
    return first;
  }

  private static long lastSeededAt(Build build) {
    return build.notes().notes().stream()
        .map(Run::of)
        .filter(Objects::nonNull)
        .mapToLong(Run::turn)
        .max()
        .orElse(0);
  }
}
