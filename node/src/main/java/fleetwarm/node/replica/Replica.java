package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member of a cluster. Call {@link #tick} every {@link #TICK_MS}. */
public final class Replica {
  public static final long TICK_MS = 25;

  private static final Refused CUT_OFF =
      new Refused(Reason.NOT_READY, "the node cannot reach a majority of its cluster");

  private final Store store;
  private final Host host;
  private final Self self;
  private final Rounds rounds;
  private final CatchUp catchUp;
  private final Barriers barriers;
  private final Intake intake;

  /** Throws {@link IllegalArgumentException} if the store is another member's. */
  public Replica(Members members, Store store, Host host, Policy policy, Quotas quotas) {
    this.store = store;
    this.host = host;
    self = new Self(members, host.newId(), store, host.log());
    rounds = new Rounds(self, store, host, this::advance);
    catchUp = new CatchUp(self, store, rounds, host, policy);
    barriers = new Barriers(rounds, host, members.majority());
    intake = new Intake(store, quotas, host);
  }

  public void tick() {
    advance();
    store.flush();
  }

  private void advance() {
    if (self.hasStarted()) {
      catchUp.advance();
      barriers.advance();
      rounds.tick();
    }
  }

  public Standing standing() {
    return self.standing();
  }

  public Member member() {
    return new Member(self.identity().cluster(), self.members().count(), self.members().self());
  }

  /** Answers a peer, ready or not. Null in the moment before this run is on the disk. */
  public @Nullable PeerMessage answer(PeerMessage request) {
    if (!self.hasStarted()) {
      return null;
    }
    Greeting caller = request.greeting();
    if (!self.isSameCluster(caller)) {
      return new PeerMessage(self.greeting(List.of()), new PeerMessage.Nothing());
    }
    self.compareWith(caller);
    return new PeerMessage(
        self.greeting(rounds.sightingsOf(caller.member())),
        LogServer.answer(request.body(), store.shelf(), self.identity().runs()));
  }

  public void publish(Request.Publish publish, Consumer<Answer> reply) {
    if (isReadyElse(reply)) {
      intake.publish(publish, this::receipt, reply);
    }
  }

  public void retire(Request.Retire retire, Consumer<Answer> reply) {
    if (retire.epoch() < 0) {
      reply.accept(new Refused(Reason.INVALID, "an epoch must be below 2^63"));
    } else if (isReadyElse(reply)) {
      store.raiseEpoch(new BuildId(retire.fingerprint(), retire.epoch()));
      long epoch = store.build(retire.fingerprint()).id().epoch();
      store.whenDurable(() -> reply.accept(receipt(epoch)));
    }
  }

  private Receipt receipt(long epoch) {
    return new Receipt(member(), epoch, List.of(), true);
  }

  /** Gives a view that holds every entry saved before this call, or refuses within a second. */
  public void completeView(Consumer<View> onView, Consumer<? super Refused> onRefusal) {
    if (isReadyElse(onRefusal)) {
      barriers.add(
          () -> {
            if (isReadyElse(onRefusal)) {
              view(onView);
            }
          },
          () -> onRefusal.accept(CUT_OFF));
      advance();
    }
  }

  /** Gives a view of what this node has now, complete or not. */
  public void view(Consumer<View> onView) {
    List<Position> pulled =
        new ArrayList<>(Collections.nCopies(self.members().count(), Position.START));
    rounds.peers().forEach(peer -> pulled.set(peer.member, peer.cursor()));
    store.whenDurable(
        () -> {
          Identity identity = self.identity();
          pulled.set(
              self.members().self(), new Position(identity.runs().current(), store.logEnd()));
          onView.accept(new View(identity, new Bookmark(pulled), store.logEnd()));
        });
  }

  public List<NodeStatus.Peer> peers() {
    List<NodeStatus.Peer> peers = new ArrayList<>();
    for (Peer peer : rounds.peers()) {
      long lagMs = peer.drainedAtMs == Peer.NEVER ? -1 : host.nowMs() - peer.drainedAtMs;
      peers.add(
          new NodeStatus.Peer(
              self.members().names().get(peer.member), peer.greeting != null, lagMs));
    }
    return peers;
  }

  private boolean isReadyElse(Consumer<? super Refused> onRefusal) {
    Standing standing = standing();
    if (standing != Standing.READY) {
      onRefusal.accept(standing.refusal());
    }
    return standing == Standing.READY;
  }
}
