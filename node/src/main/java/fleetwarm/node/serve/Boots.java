package fleetwarm.node.serve;

import fleetwarm.node.replica.FeedLag;
import fleetwarm.node.replica.View;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Holds each request for a pack until the node has heard from a majority since it came. Otherwise a
 * process that is cut off could hand out a retired build. All that come during one round between
 * the peers share the next. Any thread may call it.
 */
final class Boots {
  private final ServingContext context;
  private final FeedLag lag;
  private final BiConsumer<View, List<Poll>> onView;
  private final Lobby lobby;
  private Lobby.Party waiting;
  private boolean isAsking;

  Boots(ServingContext context, FeedLag lag, Lobby lobby, BiConsumer<View, List<Poll>> onView) {
    this.lobby = lobby;
    waiting = lobby.new Party();
    this.context = context;
    this.lag = lag;
    this.onView = onView;
  }

  synchronized void add(Poll boot) {
    waiting.add(boot);
    if (!isAsking) {
      ask();
    }
  }

  private synchronized void ask() {
    isAsking = !waiting.isEmpty();
    if (!isAsking) {
      return;
    }
    Lobby.Party boots = waiting;
    waiting = lobby.new Party();
    context
        .replica()
        .promptView(
            view -> {
              ask();
              serve(view, Laggards.holdBack(boots.leave(), view, context, lag, lobby, this::serve));
            },
            refusal -> {
              ask();
              boots.refuse(refusal);
            });
  }

  private void serve(View view, List<Poll> boots) {
    onView.accept(view, view.isComplete() ? boots : boots.stream().map(Poll::partial).toList());
  }
}
