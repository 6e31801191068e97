package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.lab.net.Caller;
import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the feed with the real protocol on a connection of its own, and reads every byte. Unlike
 * a real client it has no thread, turns to another node only when one fails, and skips a segment
 * that its crowd has decoded already.
 */
final class LightFollower {
  private static final int RETRY_MS = 100;

  /** Older entries may come after a move, and are not timed. */
  private static final long STARTED_MS = System.currentTimeMillis();

  /** What all followers of a process share. */
  record Shared(
      Sealer sealer,
      Hash fingerprint,
      SegmentIndex index,
      Delays delays,
      BiConsumer<Integer, Arrival> onArrival,
      CountDownLatch booted,
      AtomicLong failures) {}

  private final Shared shared;

  /** In an order of its own, as a real client has them. */
  private final List<Address> nodes;

  private final BitSet routines = new BitSet();
  private long chain;
  private int emptyAnswers;
  private int newsInARow;
  private int node;
  private boolean hasBooted;
  private boolean hasMoved;
  private long askedAtMs;
  private long answeredAtMs;
  private byte[] position = Cursor.START.position();

  LightFollower(Shared shared, List<Address> nodes, int node) {
    this.shared = shared;
    this.nodes = new ArrayList<>(nodes);
    Collections.shuffle(this.nodes);
    this.node = this.nodes.indexOf(nodes.get(node));
  }

  /** One that wants no pack, but only what is saved from now on. */
  static LightFollower running(Shared shared, List<Address> nodes, int node) {
    LightFollower follower = new LightFollower(shared, nodes, node);
    follower.position = Cursor.lookingBack(0, 0).position();
    return follower;
  }

  void connect() {
    var unused =
        HttpCaller.connect(nodes.get(node))
            .whenComplete(
                (caller, failure) -> {
                  if (failure == null) {
                    poll(caller);
                  } else {
                    retry();
                  }
                });
  }

  private void poll(HttpCaller caller) {
    askedAtMs = System.currentTimeMillis();
    int waitMs = hasBooted ? Heartbeat.waitMsAfter(emptyAnswers) : 0;
    Request request =
        new Request.Follow(shared.fingerprint(), "", new Cursor(chain, position), waitMs);
    Response response = new Response(new Outgoing(shared.sealer(), 0, request));
    var unused =
        caller
            .post(response.outgoing.body(), response::take)
            .whenComplete(
                (bytes, failure) -> {
                  if (failure != null || response.head == null) {
                    caller.close();
                    retry();
                    return;
                  }
                  if (!hasBooted && response.head.position().length > 0) {
                    hasBooted = true;
                    shared.booted().countDown();
                  }
                  hasMoved = false;
                  position = response.head.position();
                  emptyAnswers = response.head.nonces().isEmpty() ? emptyAnswers + 1 : 0;
                  newsInARow = emptyAnswers > 0 ? 0 : newsInARow + 1;
                  long pauseMs =
                      askedAtMs + response.head.pollGapMs(newsInARow) - System.currentTimeMillis();
                  var unusedPoll =
                      caller.loop().schedule(() -> poll(caller), pauseMs, TimeUnit.MILLISECONDS);
                });
  }

  private void retry() {
    shared.failures().incrementAndGet();
    hasMoved = true;
    node = (node + 1) % nodes.size();
    var unused = Caller.LOOPS.schedule(this::connect, RETRY_MS, TimeUnit.MILLISECONDS);
  }

  /** Counts all of a segment's new entries with the delay of its oldest. */
  private void note(SegmentIndex.Contents contents) {
    long oldestMs = Long.MAX_VALUE;
    int fresh = 0;
    Arrival now = new Arrival(askedAtMs, answeredAtMs, System.currentTimeMillis(), hasMoved);
    for (int i = 0; i < contents.routines().length; i++) {
      if (contents.publishedAtMs()[i] >= STARTED_MS && !routines.get(contents.routines()[i])) {
        routines.set(contents.routines()[i]);
        oldestMs = Math.min(oldestMs, contents.publishedAtMs()[i]);
        shared.onArrival().accept(contents.routines()[i], now.after(contents.publishedAtMs()[i]));
        fresh++;
      }
    }
    shared.delays().add(System.currentTimeMillis() - oldestMs, fresh);
    chain = contents.chain();
  }

  /** Cuts one response into frames as its pieces arrive. */
  private final class Response {
    final Outgoing outgoing;
    Answer.@Nullable Segments head;

    private final byte[] length = new byte[Sealer.LENGTH_BYTES];
    private byte[] frame = length;
    private SegmentIndex.@Nullable Contents known;
    private int size = length.length;
    private int filled;
    private int segments;

    Response(Outgoing outgoing) {
      this.outgoing = outgoing;
    }

    void take(ByteBuf piece) {
      while (piece.isReadable()) {
        int count = Math.min(piece.readableBytes(), size - filled);
        if (known == null) {
          piece.readBytes(frame, filled, count);
        } else {
          piece.skipBytes(count);
        }
        filled += count;
        if (filled == size && size == length.length) {
          beginFrame();
        } else if (filled == size) {
          endFrame();
        }
      }
    }

    private void beginFrame() {
      size = Sealer.frameLength(length);
      known = head == null ? null : shared.index().find(head.nonces().get(segments));
      if (known == null) {
        frame = Arrays.copyOf(length, size);
      }
    }

    private void endFrame() {
      if (head != null) {
        byte[] nonce = head.nonces().get(segments++);
        note(known != null ? known : shared.index().add(nonce, outgoing.openSegment(nonce, frame)));
      } else if (outgoing.openAnswer(frame) instanceof Answer.Segments announced) {
        head = announced;
        answeredAtMs = System.currentTimeMillis();
      } else {
        throw new LabException("the node refused");
      }
      frame = length;
      known = null;
      size = length.length;
      filled = 0;
    }
  }
}
