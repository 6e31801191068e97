package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Exchange.Stage;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the driver shares its thread between a download and a side poll. */
class SocketNodesTest extends Fixture {
  private static final int SLOW_RECEIVER_MS = 200;
  private static final Request FOLLOW = new Request.Follow(BUILD, "", Cursor.START, 0);

  @Test
  void work_afterTheReceiverWasSlow_awaitsASidePollFirstButNotForEver() throws Exception {
    List<FakeNode> cluster = cluster(1, "first", "second");
    Network network =
        new Network(addresses(cluster), key, Approach.FIXED, new Resolver(), new Meters(), 100);
    SocketNodes nodes = new SocketNodes(network.newLinks());
    closing(nodes::close);
    Exchange pack = ask(nodes);
    while (pack.stage.compareTo(Stage.ANSWERED) < 0) {
      nodes.work(Clock.after(PATIENCE_MS), null);
    }
    nodes.keepOnly(pack);
    takeSegment(nodes, pack);
    Thread.sleep(SLOW_RECEIVER_MS);
    cluster.get(0).fault = FakeNode.Fault.SILENT;
    Nodes side = nodes.beside();
    closing(side::close);
    ask(side);

    nodes.work(Clock.after(PATIENCE_MS), null);

    assertThat(pack.segment).isNull();
    takeSegment(nodes, pack);
  }

  private static Exchange ask(Nodes nodes) {
    return nodes.ask(0, FOLLOW, PATIENCE_MS, Clock.after(2 * PATIENCE_MS));
  }

  private static void takeSegment(SocketNodes nodes, Exchange from) throws InterruptedException {
    long deadlineNs = Clock.after(PATIENCE_MS);
    while (from.segment == null) {
      assertThat(Clock.msUntil(deadlineNs)).as("time left for the segment").isPositive();
      nodes.work(deadlineNs, null);
    }
    from.segment = null;
  }
}
