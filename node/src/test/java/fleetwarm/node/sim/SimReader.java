package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SegmentReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** A follower with a perfect link, which stays at one node and notes when each routine came. */
final class SimReader {
  final Map<String, Long> arrivedAtMs = new HashMap<>();
  boolean hasWholePack;

  private final SimCluster cluster;
  private final SimService from;
  private final Outgoing opener;
  private final SegmentReader reader = new SegmentReader(BUILD);
  private byte[] position = Cursor.START.position();

  SimReader(SimCluster cluster, SimNode node) {
    this.cluster = cluster;
    from = cluster.serviceOf(node);
    opener = SimFollower.openerOfSegments(cluster.sealer);
    poll();
  }

  private void poll() {
    Cursor cursor = new Cursor(reader.chain(), position);
    from.service.handle(new Request.Follow(BUILD, "a", cursor, 500), new SimReply(this::hear));
  }

  private void hear(Answer answer, Stretch stretch) {
    if (answer instanceof Answer.Segments head) {
      ByteBuffer body = SimFollower.read(stretch);
      for (byte[] nonce : head.nonces()) {
        byte[] frame = new byte[body.getInt(body.position())];
        body.get(frame);
        reader
            .read(opener.openSegment(nonce, frame))
            .forEach(entry -> arrivedAtMs.putIfAbsent(entry.routine(), cluster.world.nowMs()));
      }
      position = head.position();
      hasWholePack |= position.length > 0 && !head.isPartial();
    }
    if (stretch != null) {
      stretch.release().run();
    }
    from.node.after(10, this::poll);
  }
}
