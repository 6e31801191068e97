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

  private final Store store;
  private final Host host;
  private final Self self;
  private final Rounds rounds;
  private final CatchUp catchUp;
  private final Barriers barriers;
  private final Pulse pulse;
  private final Intake intake;

  /**
   * @param acceptLoss whether to settle for what all members have left, though most have lost data
   * @throws IllegalArgumentException if the store is another member's
   */
  public Replica(Members members, Store store, Host host, boolean acceptLoss, Quotas quotas) {
    this.store = store;
    this.host = host;
    self = new Self(members, store, host);
    rounds = new Rounds(self, store, host, this::advance);
    catchUp = new CatchUp(self, rounds, host, acceptLoss);
    barriers = new Barriers(self, rounds, host);
    pulse = new Pulse(barriers, host);
    intake = new Intake(store, quotas, host);
  }

  public void tick() {
    pulse.tick(self.standing().serves());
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
    Standing standing = catchUp.needsOperator() ? Standing.LOST : self.standing();
    return standing.serves() && pulse.isCutOff() ? Standing.CUT_OFF : standing;
  }

  public Member member() {
    return new Member(self.identity().cluster(), self.members().count(), self.members().self());
  }

  /**
   * Answers a peer, ready or not. Null before this run is on the disk, and after a twin has shown
   * up.
   */
  public @Nullable PeerMessage answer(PeerMessage request) {
    if (self.isSilent()) {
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
    if (servesElse(reply)) {
      intake.publish(publish, this::receipt, whileServing(reply));
    }
  }

  public void retire(Request.Retire retire, Consumer<Answer> reply) {
    if (retire.epoch() < 0) {
      reply.accept(new Refused(Reason.INVALID, "an epoch must be below 2^63"));
    } else if (servesElse(reply)) {
      store.raiseEpoch(new BuildId(retire.fingerprint(), retire.epoch()));
      long epoch = store.build(retire.fingerprint()).id().epoch();
      store.whenDurable(() -> whileServing(reply).accept(receipt(epoch)));
    }
  }

  /** A twin may replace this node while it waits for its disk. */
  private Consumer<Answer> whileServing(Consumer<Answer> reply) {
    return answer -> reply.accept(standing().serves() ? answer : standing().refusal());
  }

  private Receipt receipt(long epoch) {
    Incarnations told = self.register().durable();
    return new Receipt(
        member(),
        epoch,
        told.with(self.members().self(), told.own()).known(),
        self.standing() == Standing.READY);
  }

  /**
   * Gives a view of all that a majority had when this was called, or refuses. Unless disks may be
   * old, which the view tells, that is every entry saved by then.
   */
  public void completeView(Consumer<View> onView, Consumer<? super Refused> onRefusal) {
    if (servesElse(onRefusal)) {
      barriers.add(
          outcome -> {
            if (outcome == Barriers.Outcome.CUT_OFF) {
              onRefusal.accept(Standing.CUT_OFF.refusal());
            } else if (servesElse(onRefusal)) {
              view(outcome == Barriers.Outcome.COMPLETE, onView);
            }
          });
      advance();
    }
  }

  /** Gives a view of what this node has now. */
  public void view(Consumer<View> onView) {
    view(false, onView);
  }

  private void view(boolean isComplete, Consumer<View> onView) {
    List<Position> pulled =
        new ArrayList<>(Collections.nCopies(self.members().count(), Position.START));
    rounds.peers().forEach(peer -> pulled.set(peer.member, peer.cursor()));
    store.whenDurable(
        () -> {
          Identity identity = self.identity();
          pulled.set(
              self.members().self(), new Position(identity.runs().current(), store.logEnd()));
          onView.accept(new View(identity, new Bookmark(pulled), store.logEnd(), isComplete));
        });
  }

  public List<NodeStatus.Peer> peers() {
    List<NodeStatus.Peer> peers = new ArrayList<>();
    for (Peer peer : rounds.peers()) {
      long lagMs = peer.drainedAtMs == Peer.NEVER ? -1 : host.nowMs() - peer.drainedAtMs;
      peers.add(
          new NodeStatus.Peer(self.members().names().get(peer.member), peer.isInTouch(), lagMs));
    }
    return peers;
  }

  private boolean servesElse(Consumer<? super Refused> onRefusal) {
    Standing standing = standing();
    if (!standing.serves()) {
      onRefusal.accept(standing.refusal());
    }
    return standing.serves();
  }
}
