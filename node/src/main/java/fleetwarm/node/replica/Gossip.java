package fleetwarm.node.replica;

import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.TellLate;
import fleetwarm.node.replica.PeerMessage.TellUses;
import fleetwarm.node.store.BuildId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells every peer of each build's last use, so that this outlasts the node that served it. A peer
 * that has started anew is told all. It also tells them while feeds are late here. It goes beside
 * the pullers, and a failure means nothing for the peer's standing: an earlier release does not
 * know the messages.
 */
final class Gossip {
  private static final long INTERVAL_MS = 200;

  /** A build in use has news all the time, so the next use of one that was just told of waits. */
  private static final long AGAIN_MS = 2_000;

  private static final long RETRY_INTERVAL_MS = 1_000;
  private static final long GIVE_UP_MS = 30_000;

  private final Uses uses;
  private final FeedLag lag;
  private final Self self;
  private final Host host;
  private final List<Peer> peers;
  private final Map<Peer, Teller> tellers = new HashMap<>();

  Gossip(Uses uses, FeedLag lag, Self self, List<Peer> peers, Host host) {
    this.uses = uses;
    this.lag = lag;
    this.self = self;
    this.host = host;
    this.peers = peers;
  }

  void tick() {
    tellers.keySet().retainAll(peers);
    peers.forEach(peer -> tellers.computeIfAbsent(peer, Teller::new).tick());
  }

  void hear(Body request) {
    if (request instanceof TellUses told) {
      told.uses().forEach(uses::hear);
    } else if (request instanceof TellLate) {
      lag.noteLatePeer();
    }
  }

  /** Keeps one peer up to date. */
  private final class Teller {
    private final Peer peer;
    private long toldIncarnation;
    private long toldVersion;
    private final Set<BuildId> justTold = new HashSet<>();
    private long againAtMs = host.nowMs();
    private final Topic ofUses = new Topic();
    private final Topic ofLag = new Topic();

    Teller(Peer peer) {
      this.peer = peer;
    }

    void tick() {
      Greeting last = peer.greeting;
      if (last == null || !self.isSameCluster(last)) {
        return;
      }
      long incarnation = last.incarnations().own();
      long after = incarnation == toldIncarnation ? toldVersion : 0;
      long version = uses.version();
      if (version != after && ofUses.isDue()) {
        tellOrWait(uses.since(after), after == 0, from -> noteTold(from, incarnation, version));
      }
      if (lag.shouldTellPeers() && ofLag.isDue()) {
        ofLag.tell(new TellLate(), from -> {});
      }
    }

    private void tellOrWait(List<LastUse> news, boolean isAll, Consumer<Greeting> then) {
      if (isAll || host.nowMs() >= againAtMs) {
        againAtMs = host.nowMs() + AGAIN_MS;
        justTold.clear();
      }
      if (justTold.addAll(news.stream().map(LastUse::build).toList()) || news.isEmpty()) {
        ofUses.tell(new TellUses(news), then);
      } else {
        ofUses.dueMs = host.nowMs() + INTERVAL_MS;
      }
    }

    private void noteTold(Greeting from, long incarnation, long version) {
      if (from.incarnations().own() == incarnation && self.isSameCluster(from)) {
        toldIncarnation = incarnation;
        toldVersion = version;
      }
    }

    /** Sends one kind of message, one at a time. */
    private final class Topic implements Network.Listener {
      private long dueMs = host.nowMs();
      private Runnable giveUp = () -> {};
      private Consumer<Greeting> onTold = from -> {};

      boolean isDue() {
        return host.nowMs() >= dueMs;
      }

      void tell(Body news, Consumer<Greeting> then) {
        giveUp.run();
        dueMs = host.nowMs() + GIVE_UP_MS;
        onTold = then;
        giveUp =
            host.network().send(peer.seat, new PeerMessage(self.greeting(List.of()), news), this);
      }

      @Override
      public void onProgress() {}

      @Override
      public void onReply(PeerMessage reply) {
        onTold.accept(reply.greeting());
        dueMs = host.nowMs() + INTERVAL_MS;
      }

      @Override
      public void onFailure() {
        dueMs = host.nowMs() + RETRY_INTERVAL_MS;
      }
    }
  }
}
