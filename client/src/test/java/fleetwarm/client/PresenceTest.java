package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Request;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node takes an orderly end for that of an instance that runs on out of touch. */
@Timeout(60)
class PresenceTest extends Fixture {
  @Test
  void hangUp_loserAnswersAfterTheWinner_endsOnlyTheWinnersConnectionInOrder() throws Exception {
    List<FakeNode> nodes = cluster(2, "a");
    Network network = new Network(addresses(nodes), key, Approach.FIXED);
    closing(network::close);
    List<Link> links = network.newLinks();
    Request poll = new Request.Follow(BUILD, "", Cursor.lookingBack(0, 0), 0);
    Call winner =
        new Race(links.subList(0, 1), 0, 1, Clock.after(PATIENCE_MS))
            .run(poll, Answer.Segments.class);
    Call loser =
        new Call(
            links.get(1),
            poll,
            Clock.after(PATIENCE_MS),
            Call.UNRACED,
            new LinkedBlockingQueue<>());
    loser.run();

    loser.abort();
    winner.abort();

    eventually(() -> nodes.stream().noneMatch(node -> node.orderlyEnds.isEmpty()));
    assertThat(nodes.get(1).orderlyEnds).containsExactly(false);
    assertThat(nodes.get(0).orderlyEnds).containsExactly(true);
  }
}
