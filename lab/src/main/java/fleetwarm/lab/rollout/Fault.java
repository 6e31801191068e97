package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Something that happens to the rollout's own nodes, so many seconds after its start. */
record Fault(double seconds, Action action, String target) {
  private static final Pattern FORM =
      Pattern.compile("([0-9]+(?:\\.[0-9]+)?):(kill|wipe|start|pause|resume):([0-9]|all|busiest)");

  enum Action {
    KILL,
    /** Kills the node and empties its disk. */
    WIPE,
    /** Starts the node again if it is dead. */
    START,
    PAUSE,
    RESUME
  }

  static Fault parse(String text, int nodeCount) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new LabException(
          "'" + text + "' is not SECONDS:kill|wipe|start|pause|resume:NODE|all|busiest");
    }
    String target = parts.group(3);
    if (target.length() == 1 && Integer.parseInt(target) >= nodeCount) {
      throw new LabException("'" + text + "': the nodes are numbered 0 to " + (nodeCount - 1));
    }
    Action action = Action.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
    return new Fault(Double.parseDouble(parts.group(1)), action, target);
  }

  /**
   * Makes it happen, and says what did. The busiest node is the live one that has used the most CPU
   * time since {@code cpuSecondsAtStart} were read.
   */
  String inject(Nodes nodes, double[] cpuSecondsAtStart) throws IOException, InterruptedException {
    List<Integer> chosen = choose(nodes, cpuSecondsAtStart);
    for (int node : chosen) {
      switch (action) {
        case KILL -> nodes.kill(node);
        case WIPE -> nodes.wipe(node);
        case START -> nodes.startIfDead(node);
        case PAUSE -> nodes.signal(node, "STOP");
        case RESUME -> nodes.signal(node, "CONT");
      }
    }
    String whom = chosen.size() == 1 ? " node " + chosen.get(0) : " " + target + " nodes";
    return action.name().toLowerCase(Locale.ROOT) + whom;
  }

  private List<Integer> choose(Nodes nodes, double[] cpuSecondsAtStart) {
    List<Integer> all = IntStream.range(0, nodes.count()).boxed().toList();
    return switch (target) {
      case "all" -> all;
      case "busiest" ->
          all.stream()
              .filter(nodes::isRunning)
              .max(Comparator.comparing(node -> nodes.cpuSeconds(node) - cpuSecondsAtStart[node]))
              .stream()
              .toList();
      default -> List.of(Integer.parseInt(target));
    };
  }
}
