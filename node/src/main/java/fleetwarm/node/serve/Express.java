package fleetwarm.node.serve;

import fleetwarm.node.replica.FeedLag;
import fleetwarm.node.replica.View;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Holds polls that should not wait for a beat, until the node has heard from a majority since they
 * came. All that come during one round between the peers share the next. Any thread may call it.
 */
final class Express {
  private final ServingContext context;
  private final FeedLag lag;
  private final BiConsumer<View, List<Poll>> onView;
  private final Lobby lobby;
  private Lobby.Party waiting;
  private boolean isAsking;

  Express(ServingContext context, FeedLag lag, Lobby lobby, BiConsumer<View, List<Poll>> onView) {
    this.lobby = lobby;
    waiting = lobby.new Party();
    this.context = context;
    this.lag = lag;
    this.onView = onView;
  }

  synchronized void add(Poll poll) {
    waiting.add(poll);
    if (!isAsking) {
      ask();
    }
  }

  private synchronized void ask() {
    isAsking = !waiting.isEmpty();
    if (!isAsking) {
      return;
    }
    Lobby.Party polls = waiting;
    waiting = lobby.new Party();
    context
        .replica()
        .promptView(
            view -> {
              ask();
              onView.accept(
                  view, Laggards.holdBack(polls.leave(), view, context, lag, lobby, onView));
            },
            refusal -> {
              ask();
              polls.refuse(refusal);
            });
  }
}
