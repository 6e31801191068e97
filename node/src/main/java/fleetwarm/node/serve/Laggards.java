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
      BiConsumer<View, List<Poll>> later) {
    List<Poll> prompt = new ArrayList<>();
    Map<Hash, List<Poll>> lagging = new LinkedHashMap<>();
    for (Poll poll : polls) {
      Hash build = poll.follow().fingerprint();
      (view.lags(build) ? lagging.computeIfAbsent(build, first -> new ArrayList<>()) : prompt)
          .add(poll);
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
                    lag.noteWait(sinceMs);
                    later.accept(next, its);
                  },
                  refusal -> its.forEach(poll -> poll.reply().answer(refusal)));
        });
    return prompt;
  }
}
