package fleetwarm.node.replica;

import fleetwarm.node.replica.PeerMessage.TellUses;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells every peer of each build's last use, so that this outlasts the node that served it. A peer
 * that has started anew is told all. It goes beside the pullers, and a failure means nothing for
 * the peer's standing: an earlier release does not know the message.
 */
final class Gossip {
  private static final long INTERVAL_MS = 200;
  private static final long RETRY_INTERVAL_MS = 1_000;
  private static final long GIVE_UP_MS = 30_000;

  private final Uses uses;
  private final Self self;
  private final Host host;
  private final List<Peer> peers;
  private final Map<Peer, Teller> tellers = new HashMap<>();

  Gossip(Uses uses, Self self, List<Peer> peers, Host host) {
    this.uses = uses;
    this.self = self;
    this.host = host;
    this.peers = peers;
  }

  void tick() {
    tellers.keySet().retainAll(peers);
    peers.forEach(peer -> tellers.computeIfAbsent(peer, Teller::new).tick());
  }

  void hear(TellUses told) {
    told.uses().forEach(uses::hear);
  }

  /** Keeps one peer up to date. */
  private final class Teller {
    private final Peer peer;
    private long toldIncarnation;
    private long toldVersion;
    private long dueMs = host.nowMs();
    private Runnable giveUp = () -> {};

    Teller(Peer peer) {
      this.peer = peer;
    }

    void tick() {
      Greeting last = peer.greeting;
      if (host.nowMs() < dueMs || last == null || !self.isSameCluster(last)) {
        return;
      }
      long incarnation = last.incarnations().own();
      long after = incarnation == toldIncarnation ? toldVersion : 0;
      long version = uses.version();
      if (version != after) {
        tell(incarnation, version, uses.since(after));
      }
    }

    private void tell(long incarnation, long version, List<LastUse> news) {
      giveUp.run();
      dueMs = host.nowMs() + GIVE_UP_MS;
      PeerMessage message = new PeerMessage(self.greeting(List.of()), new TellUses(news));
      giveUp = host.network().send(peer.seat, message, new Telling(incarnation, version));
    }

    private final class Telling implements Network.Listener {
      private final long incarnation;
      private final long version;

      Telling(long incarnation, long version) {
        this.incarnation = incarnation;
        this.version = version;
      }

      @Override
      public void onProgress() {}

      @Override
      public void onReply(PeerMessage reply) {
        Greeting from = reply.greeting();
        if (from.incarnations().own() == incarnation && self.isSameCluster(from)) {
          toldIncarnation = incarnation;
          toldVersion = version;
        }
        dueMs = host.nowMs() + INTERVAL_MS;
      }

      @Override
      public void onFailure() {
        dueMs = host.nowMs() + RETRY_INTERVAL_MS;
      }
    }
  }
}
