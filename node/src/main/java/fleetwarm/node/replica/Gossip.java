package fleetwarm.node.replica;

import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.TellShifts;
import fleetwarm.node.replica.PeerMessage.TellUses;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells every peer of each build's last use, so that this outlasts the node that served it, and of
 * the {@link Shifts}. A peer that has started anew is told all. It goes beside the pullers, and a
 * failure means nothing for the peer's standing: an earlier release does not know the messages.
 */
final class Gossip {
  private static final long INTERVAL_MS = 200;
  private static final long RETRY_INTERVAL_MS = 1_000;
  private static final long GIVE_UP_MS = 30_000;

  private final Uses uses;
  private final Gaps gaps;
  private final Self self;
  private final Host host;
  private final List<Peer> peers;
  private final Map<Peer, Teller> tellers = new HashMap<>();

  /** That of the uses which peers must have before its shift is over; 0 while that goes on. */
  private long lastVersion;

  private @Nullable Runnable onHandedOver;

  Gossip(Uses uses, Gaps gaps, Self self, List<Peer> peers, Host host) {
    this.uses = uses;
    this.gaps = gaps;
    this.self = self;
    this.host = host;
    this.peers = peers;
  }

  void tick() {
    tellers.keySet().retainAll(peers);
    peers.forEach(peer -> tellers.computeIfAbsent(peer, Teller::new).followRestarts());
    gaps.tick(inTouch().allMatch(teller -> teller.toldShifts != null || teller.hasRefused()));
    if (onHandedOver != null || self.members().isGuest()) {
      handOver();
    } else {
      lastVersion = 0;
    }
    peers.forEach(peer -> tellers.computeIfAbsent(peer, Teller::new).tick());
  }

  /** Runs the action, perhaps often, once the peers in touch have all that only this node knew. */
  void handOver(Runnable then) {
    onHandedOver = then;
  }

  private void handOver() {
    lastVersion = lastVersion == 0 ? uses.version() : lastVersion;
    if (inTouch().anyMatch(teller -> teller.toldVersion < lastVersion)) {
      return;
    }
    if (inTouch().findAny().isPresent()) {
      gaps.endShift();
    }
    if (onHandedOver != null
        && inTouch().allMatch(teller -> teller.knowsTheShifts() || teller.hasRefused())) {
      onHandedOver.run();
    }
  }

  private Stream<Teller> inTouch() {
    return tellers.values().stream().filter(teller -> teller.peer.isInTouch() && teller.isOurs());
  }

  long lastGapEpochMs() {
    return gaps.lastEpochMs();
  }

  /** Returns the reply, or null if the request needs none of its own. */
  @Nullable Body hear(Body request) {
    if (request instanceof TellUses told) {
      told.uses().forEach(uses::hear);
    } else if (request instanceof TellShifts told) {
      uses.save(); // The teller may be about to leave.
      gaps.hear(told.shifts());
      return new TellShifts(gaps.shifts());
    }
    return null;
  }

  /** Keeps one peer up to date, with one call at a time. */
  private final class Teller {
    private final Peer peer;
    private long incarnation;
    private long toldVersion;
    private @Nullable Shifts toldShifts;
    private long usesDueMs = host.nowMs();
    private long shiftsDueMs = host.nowMs();
    private long shiftsPauseMs;
    private long busyUntilMs = host.nowMs();
    private Runnable giveUp = () -> {};

    Teller(Peer peer) {
      this.peer = peer;
    }

    boolean isOurs() {
      return peer.greeting != null && self.isSameCluster(peer.greeting);
    }

    boolean knowsTheShifts() {
      return gaps.shifts().equals(toldShifts);
    }

    /** One failure may be that of a connection to its last process. */
    boolean hasRefused() {
      return shiftsPauseMs > Replica.TICK_MS;
    }

    void followRestarts() {
      Greeting last = peer.greeting;
      if (last != null && last.incarnations().own() != incarnation) {
        incarnation = last.incarnations().own();
        toldVersion = 0;
        toldShifts = null;
        shiftsPauseMs = 0;
        usesDueMs = host.nowMs();
        shiftsDueMs = host.nowMs();
        busyUntilMs = host.nowMs();
      }
    }

    void tick() {
      if (host.nowMs() < busyUntilMs || !isOurs()) {
        return;
      }
      if (!knowsTheShifts() && host.nowMs() >= shiftsDueMs) {
        tellShifts(gaps.shifts());
      } else if (uses.version() != toldVersion && host.nowMs() >= usesDueMs) {
        tellUses(uses.version());
      }
    }

    private void tellUses(long version) {
      call(
          new TellUses(uses.since(toldVersion)),
          reply -> {
            toldVersion = version;
            usesDueMs = host.nowMs() + INTERVAL_MS;
          },
          () -> usesDueMs = host.nowMs() + RETRY_INTERVAL_MS);
    }

    private void tellShifts(Shifts shifts) {
      call(
          new TellShifts(shifts),
          reply -> {
            if (reply instanceof TellShifts told) {
              gaps.hear(told.shifts());
              toldShifts = told.shifts();
              shiftsPauseMs = 0;
            }
          },
          () -> {
            shiftsPauseMs = Math.min(Math.max(Replica.TICK_MS, 4 * shiftsPauseMs), GIVE_UP_MS);
            shiftsDueMs = host.nowMs() + shiftsPauseMs;
          });
    }

    private void call(Body body, Consumer<Body> onHeard, Runnable onUnheard) {
      giveUp.run();
      busyUntilMs = host.nowMs() + GIVE_UP_MS;
      PeerMessage message = new PeerMessage(self.greeting(List.of()), body);
      giveUp = host.network().send(peer.seat, message, new Telling(onHeard, onUnheard));
    }

    private final class Telling implements Network.Listener {
      private final long meant = incarnation;
      private final Consumer<Body> onHeard;
      private final Runnable onUnheard;

      Telling(Consumer<Body> onHeard, Runnable onUnheard) {
        this.onHeard = onHeard;
        this.onUnheard = onUnheard;
      }

      @Override
      public void onProgress() {}

      @Override
      public void onReply(PeerMessage reply) {
        Greeting from = reply.greeting();
        if (from.incarnations().own() == meant
            && meant == incarnation
            && self.isSameCluster(from)) {
          busyUntilMs = host.nowMs();
          onHeard.accept(reply.body());
        } else {
          onFailure();
        }
      }

      @Override
      public void onFailure() {
        busyUntilMs = host.nowMs();
        onUnheard.run();
      }
    }
  }
}
