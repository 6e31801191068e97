package fleetwarm.node.cli;

import fleetwarm.protocol.NodeStatus.Build;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.LongFunction;
import picocli.CommandLine.Option;

/** How {@code retire} and {@code expire} allow for what only a lost disk knew of. */
final class LostUses {
  @Option(
      names = "--ignore-lost-uses",
      description =
          "After a node crashed, or was replaced or removed: go by the uses that the others know of. Otherwise any build may have been used until then.")
  boolean areIgnored;

  /** {@code choice} takes the time up to which any build may have been used. */
  List<Build> choose(Survey survey, LongFunction<List<Build>> choice, PrintWriter err) {
    return choose(survey, choice, choice.apply(0), err);
  }

  /** {@code ifIgnored} is the choice that allows for nothing that the members may not know. */
  List<Build> choose(
      Survey survey, LongFunction<List<Build>> choice, List<Build> ifIgnored, PrintWriter err) {
    if (areIgnored) {
      return ifIgnored;
    }
    long gapMs = survey.lastGapEpochMs();
    List<Build> chosen = choice.apply(gapMs);
    int withoutGap = gapMs == 0 ? chosen.size() : choice.apply(0).size();
    String ago = Units.time(Math.max(0, System.currentTimeMillis() - gapMs));
    warn(
        withoutGap - chosen.size(),
        "may have been used at a node that crashed or was replaced or removed " + ago + " ago",
        err);
    warn(
        ifIgnored.size() - withoutGap,
        "may be the newest, if the later ones are rollbacks to retired builds whose code no node knows",
        err);
    return chosen;
  }

  private static void warn(int spared, String doubt, PrintWriter err) {
    if (spared > 0) {
      err.printf(
          "Warning: builds are kept that %s (%d). To retire them all the same, add --ignore-lost-uses.%n",
          doubt, spared);
    }
  }
}
