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
    long gapMs = areIgnored ? 0 : survey.lastGapEpochMs();
    List<Build> chosen = choice.apply(gapMs);
    int spared = gapMs == 0 ? 0 : choice.apply(0).size() - chosen.size();
    if (spared > 0) {
      err.printf(
          "Warning: builds are kept that may have been used at a node that crashed or was replaced or removed %s ago (%d). To retire them all the same, add --ignore-lost-uses.%n",
          Units.time(Math.max(0, System.currentTimeMillis() - gapMs)), spared);
    }
    return chosen;
  }
}
