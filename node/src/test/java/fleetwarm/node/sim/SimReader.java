package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import fleetwarm.protocol.Variants;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A follower with a perfect link, which notes when each routine came. */
final class SimReader {
  final Map<String, Long> arrivedAtMs = new HashMap<>();
  boolean hasWholePack;
  SimNode node;

  /** Of each routine, the one that an instance would keep. */
  final Map<String, Long> firstVariants = new HashMap<>();

  /** Entries that have come again. */
  int repeats;

  /** Its link breaks after so many more segments, until {@link #resume}. */
  int segmentsLeft = Integer.MAX_VALUE;

  private final SimCluster cluster;
  private final SegmentOpener opener;
  private final SegmentReader reader = new SegmentReader(BUILD);
  private final Set<Long> variants = new HashSet<>();
  private byte[] position = Cursor.START.position();
  private Variants had = Variants.NONE;

  SimReader(SimCluster cluster, SimNode node) {
    this.cluster = cluster;
    this.node = node;
    opener = new SegmentOpener(cluster.sealer);
    poll();
  }

  void resume() {
    segmentsLeft = Integer.MAX_VALUE;
    poll();
  }

  /** The same, and it tells what it has had. */
  void resumeWithout() {
    long[] all = variants.stream().mapToLong(Long::longValue).toArray();
    had = Variants.of(all, all.length);
    reader.leaveChain(had);
    resume();
  }

  /** Asks no more, and tells where it is. */
  Cursor leave() {
    segmentsLeft = -1;
    return new Cursor(reader.chain(), position);
  }

  private void poll() {
    if (segmentsLeft < 0) {
      return;
    }
    Cursor cursor = new Cursor(reader.chain(), position, had);
    had = Variants.NONE;
    cluster
        .serviceOf(node)
        .service
        .handle(new Request.Follow(BUILD, "a", cursor, 500), new SimReply(this::hear));
  }

  private void hear(Answer answer, Stretch stretch) {
    if (answer instanceof Answer.Segments head) {
      for (Segment segment : opener.open(head, stretch)) {
        if (segmentsLeft-- == 0) {
          stretch.release().run();
          return;
        }
        for (Received entry : reader.read(segment)) {
          arrivedAtMs.putIfAbsent(entry.routine(), cluster.world.nowMs());
          firstVariants.putIfAbsent(entry.routine(), entry.variant());
          repeats += variants.add(entry.variant()) ? 0 : 1;
        }
      }
      position = head.position();
      hasWholePack |= position.length > 0 && !head.isPartial();
    }
    if (stretch != null) {
      stretch.release().run();
    }
    node.after(10, this::poll);
  }
}
