package fleetwarm.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gets one request answered by a peer. Silence may be a slow link or a dead connection, and no
 * timeout suits both. So it sends the request again without giving up the earlier tries, and keeps
 * whichever is answered first.
 */
final class PeerCall {
  /** The silence after which a peer is late, beyond two of its round trips. */
  private static final long LATE_MS = 700;

  private static final long TRY_INTERVAL_MS = 1_000;

  /** A reply that has begun is worth more patience: another try would start from its beginning. */
  private static final long STALL_MS = 3_000;

  private static final long GIVE_UP_MS = 10_000;

  private final Peer peer;
  private final Host host;
  private final PeerMessage request;
  private final Consumer<PeerMessage> onReply;
  private final Runnable onFailure;
  private final List<Try> tries = new ArrayList<>();
  private long heardMs;
  private long nextTryMs;

  /** Ends in one call of {@code onReply} or of {@code onFailure}. */
  PeerCall(
      Peer peer,
      Host host,
      PeerMessage request,
      Consumer<PeerMessage> onReply,
      Runnable onFailure) {
    this.peer = peer;
    this.host = host;
    this.request = request;
    this.onReply = onReply;
    this.onFailure = onFailure;
    heardMs = host.nowMs();
    send();
  }

  void tick() {
    if (tries.isEmpty()) {
      return;
    }
    long silenceMs = host.nowMs() - heardMs;
    peer.isLate = silenceMs >= lateMs();
    if (silenceMs >= GIVE_UP_MS) {
      tries.forEach(each -> each.giveUp.run());
      tries.clear();
      peer.noteRoundTrip(0);
      onFailure.run();
    } else if (host.nowMs() >= nextTryMs) {
      send();
    }
  }

  private long lateMs() {
    return LATE_MS + 2 * peer.roundTripMs;
  }

  private void send() {
    nextTryMs = host.nowMs() + Math.max(TRY_INTERVAL_MS, lateMs());
    Try next = new Try();
    next.giveUp = host.network().send(peer.seat, request, next);
    tries.add(next);
  }

  /** One sending of the request. It is ignored once it is not among the tries. */
  private final class Try implements Network.Listener {
    private final long sentMs = host.nowMs();
    private Runnable giveUp = () -> {};
    private boolean hasBegun;

    @Override
    public void onProgress() {
      if (!tries.remove(this)) {
        return;
      }
      tries.forEach(other -> other.giveUp.run());
      tries.clear();
      tries.add(this);
      heardMs = host.nowMs();
      nextTryMs = heardMs + STALL_MS;
      peer.isLate = false;
      if (!hasBegun) {
        hasBegun = true;
        peer.noteRoundTrip(heardMs - sentMs);
      }
    }

    @Override
    public void onReply(PeerMessage reply) {
      onProgress();
      if (tries.remove(this)) {
        onReply.accept(reply);
      }
    }

    @Override
    public void onFailure() {
      if (tries.remove(this) && tries.isEmpty()) {
        onFailure.run();
      }
    }
  }
}
