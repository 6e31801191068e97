package fleetwarm.node.cli;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Run;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Applies a policy. Whatever that says, a build stays if it is pinned, running or the newest. */
record Expiry(Policy policy, Set<Hash> running, long nowMs) {
  /** Takes all builds, the last used first. */
  List<Build> choose(List<Build> builds) {
    Set<Hash> newest = new HashSet<>();
    newest.addAll(firstOfEachService(builds, build -> build.notes().lastNamedAtS()));
    newest.addAll(firstOfEachService(builds, Expiry::lastSeededAt));
    newest.addAll(firstOfEachService(builds, build -> build.notes().firstSavedAtS()));
    newest.addAll(undated(builds));
    Lineages lineages = new Lineages(/* isOneService= */ false);
    List<Build> chosen =
        new ArrayList<>(
            Culling.choose(
                builds,
                build -> {
                  Policy.Rule rule = policy.ruleFor(build);
                  return !lineages.keeps(build, rule.keepLast())
                      && !newest.contains(build.fingerprint())
                      && !running.contains(build.fingerprint())
                      && nowMs - build.lastUsedEpochMs() >= rule.unusedFor().toMillis();
                }));
    Attachments.orphans(builds, nowMs).stream()
        .filter(each -> each.notes().attachedTo().stream().noneMatch(running::contains))
        .filter(each -> each.service().isEmpty() || !policy.ruleFor(each).equals(Policy.Rule.NEVER))
        .forEach(chosen::add);
    return chosen;
  }

  static void warnOfUndated(List<Build> builds, PrintWriter err) {
    int count = undated(builds).size();
    if (count > 0) {
      err.printf(
          "Warning: builds with neither a name nor a date are kept until their service has a newer one (%d).%n",
          count);
    }
  }

  /** Any of them may be its service's newest, as no release that tells dates has seeded one. */
  private static List<Hash> undated(List<Build> builds) {
    Set<List<String>> dated =
        builds.stream()
            .filter(build -> build.notes().firstSavedAtS() > 0)
            .map(Expiry::programOf)
            .collect(Collectors.toSet());
    return builds.stream()
        .filter(build -> build.entries() > 0 && !Attachments.isAttachment(build))
        .filter(build -> !build.service().isEmpty() && build.notes().names().isEmpty())
        .filter(build -> !dated.contains(programOf(build)))
        .map(Build::fingerprint)
        .toList();
  }

  private static List<String> programOf(Build build) {
    return List.of(build.service(), build.notes().textOf(Note.Kind.PROGRAM));
  }

  /** An older release may have run since, as after a rollback or while a deploy is held back. */
  private static List<Hash> firstOfEachService(List<Build> builds, ToLongFunction<Build> date) {
    Lineages lineages = new Lineages(/* isOneService= */ false);
    List<Hash> first = new ArrayList<>();
    for (Build build : builds.stream().sorted(Comparator.comparingLong(date).reversed()).toList()) {
      if (!Attachments.isAttachment(build) && lineages.keeps(build, 1)) {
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
