package fleetwarm.node.serve;

import fleetwarm.node.replica.FeedLag;
import fleetwarm.node.replica.View;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Lets the polls of a build that this node is still pulling wait without holding up any other. */
final class Laggards {
  private Laggards() {}

  /**
   * Returns the polls that the view speaks for. The others go to {@code later}, build by build,
   * each with a view that speaks for them, or are refused.
   */
  static List<Poll> holdBack(
      List<Poll> polls,
      View view,
      ServingContext context,
      FeedLag lag,
      Lobby lobby,
      BiConsumer<View, List<Poll>> later) {
    List<Poll> prompt = new ArrayList<>();
    Map<Hash, Lobby.Party> lagging = new LinkedHashMap<>();
    for (Poll poll : polls) {
      Hash build = poll.follow().fingerprint();
      if (view.lags(build)) {
        lagging.computeIfAbsent(build, first -> lobby.new Party()).add(poll);
      } else {
        prompt.add(poll);
      }
    }
    lagging.forEach(
        (build, its) -> {
          long sinceMs = context.nowMs();
          Runnable pull = context.begin(Steps.Step.PULL);
          context
              .replica()
              .completeView(
                  build,
                  next -> {
                    pull.run();
                    lag.noteWaitForPeers(sinceMs);
                    later.accept(next, its.leave());
                  },
                  its::refuse);
        });
    return prompt;
  }
}
