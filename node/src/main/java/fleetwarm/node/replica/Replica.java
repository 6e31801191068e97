package fleetwarm.node.replica;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One member of a cluster. Call {@link #tick} every {@link #TICK_MS}. */
public final class Replica {
  public static final long TICK_MS = 25;

  private final Store store;
  private final Host host;
  private final Self self;
  private final Origins origins;
  private final Rounds rounds;
  private final CatchUp catchUp;
  private final Barriers barriers;
  private final Pulse pulse;
  private final Intake intake;
  private final Retirements retirements;
  private @Nullable Gossip gossip;

  /**
   * @param acceptLoss whether to settle for what all members have left, though most have lost data
   * @throws IllegalArgumentException if the store is another member's
   */
  public Replica(Members members, Store store, Host host, boolean acceptLoss, Quotas quotas) {
    this.store = store;
    this.host = host;
    self = new Self(members, store, host);
    origins = new Origins();
    rounds = new Rounds(self, store, origins, host, this::advance);
    catchUp = new CatchUp(self, rounds, host, acceptLoss);
    barriers = new Barriers(self, rounds, host);
    pulse = new Pulse(barriers, host);
    intake = new Intake(store, quotas, host);
    retirements = new Retirements(self, store, rounds, host);
  }

  /** From now on, tells the peers of these uses, and adds theirs. */
  public void share(Uses uses) {
    gossip = new Gossip(uses, self, rounds.peers(), host);
  }

  public void tick() {
    pulse.tick(self.standing().serves());
    advance();
    if (gossip != null) {
      gossip.tick();
    }
    store.flush();
  }

  private void advance() {
    if (self.hasStarted()) {
      retirements.advance();
      catchUp.advance();
      barriers.advance();
      rounds.tick();
    }
  }

  public Standing standing() {
    Standing standing = catchUp.needsOperator() ? Standing.LOST : self.standing();
    if (store.isStalled()) {
      return standing.stalled();
    }
    if (standing.serves() && store.lacksFiles()) {
      return Standing.LACKING_FILES;
    }
    if (standing.serves() && pulse.isCutOff()) {
      return Standing.CUT_OFF;
    }
    return standing == Standing.READY && pulse.isUnsure() ? Standing.AMONG_UNCONFIRMED : standing;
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
    retirements.hear(caller);
    if (self.register().isUnheardOf(caller)) {
      host.network().lookUpAgain(caller.member());
    }
    if (gossip != null && request.body() instanceof PeerMessage.TellUses told) {
      gossip.hear(told);
    }
    return new PeerMessage(
        self.greeting(rounds.sightingsOf(caller.member())),
        LogServer.answer(request.body(), store.shelf(), self.identity().runs()));
  }

  public void publish(Request.Publish publish, Consumer<Answer> reply) {
    if (self.standing() != Standing.READY) {
      reply.accept(standing().refusal());
    } else if (store.lacksFiles()) {
      reply.accept(Standing.LACKING_FILES.refusal());
    } else if (publish.entries().stream().anyMatch(this::isForeignUnpin)) {
      reply.accept(
          new Refused(Reason.INVALID, "this unpin is of another cluster, or an earlier release"));
    } else if (retirements.holds(publish.fingerprint())) {
      reply.accept(new Refused(Reason.BUSY, "the members are voting on retiring the build"));
    } else {
      store.recheck(); // It may have all the entries already.
      intake.publish(publish, this::receipt, whileServing(reply));
    }
  }

  /**
   * Takes a step of a retire, ready or not. {@code describe} reads a build's notes from the shelf.
   */
  public void retire(
      Request.Retire retire, Function<Holding, NodeStatus.Build> describe, Consumer<Answer> reply) {
    if (self.isSilent() || self.standing() == Standing.FORMING) {
      reply.accept(standing().refusal());
      return;
    }
    // Votes that nobody can count would keep the build from saving.
    if (retire.step() == Request.Retire.Step.ASK
        && rounds.inTouch().count() < rounds.peers().size()) {
      reply.accept(new Refused(Reason.NOT_READY, "the node does not hear from every other member"));
      return;
    }
    long token = retirements.take(retire);
    store.whenDurable(
        () -> {
          Holding build = store.shelf().build(retire.fingerprint());
          Receipt receipt = receipt(build.id().epoch());
          reply.accept(new Answer.Retiring(receipt, token, describe.apply(build)));
        });
    advance();
  }

  private boolean isForeignUnpin(Entry entry) {
    return BuildNotes.isUnpinElsewhere(entry, self.identity().cluster());
  }

  /** A twin may replace this node while it waits for its disk, and a commit may find files gone. */
  private Consumer<Answer> whileServing(Consumer<Answer> reply) {
    return answer -> {
      if (store.lacksFiles()) {
        reply.accept(Standing.LACKING_FILES.refusal());
      } else {
        reply.accept(standing().serves() ? answer : standing().refusal());
      }
    };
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
   * Gives a view of all that a majority had of a build when this was called, or refuses. Unless
   * disks may be old, which the view tells, that is every entry saved by then.
   */
  public void completeView(Hash build, Consumer<View> onView, Consumer<? super Refused> onRefusal) {
    if (servesElse(onRefusal)) {
      barriers.add(build, outcome -> answer(outcome, Set.of(), onView, onRefusal));
      advance();
    }
  }

  /** The same for all builds but those of which it says that it {@linkplain View#lags lags}. */
  public void promptView(Consumer<View> onView, Consumer<? super Refused> onRefusal) {
    if (servesElse(onRefusal)) {
      barriers.addForNames((outcome, lagging) -> answer(outcome, lagging, onView, onRefusal));
      advance();
    }
  }

  private void answer(
      Barriers.Outcome outcome,
      Set<Hash> lagging,
      Consumer<View> onView,
      Consumer<? super Refused> onRefusal) {
    if (outcome == Barriers.Outcome.CUT_OFF) {
      onRefusal.accept(Standing.CUT_OFF.refusal());
    } else if (servesElse(onRefusal)) {
      view(outcome == Barriers.Outcome.COMPLETE, lagging, onView);
    }
  }

  /** Gives a view of what this node has now. */
  public void view(Consumer<View> onView) {
    view(false, Set.of(), onView);
  }

  private void view(boolean isComplete, Set<Hash> lagging, Consumer<View> onView) {
    List<Position> pulled =
        new ArrayList<>(Collections.nCopies(self.members().count(), Position.START));
    rounds.peers().forEach(peer -> pulled.set(peer.member, peer.cursor()));
    store.whenDurable(
        () -> {
          Identity identity = self.identity();
          pulled.set(
              self.members().self(), new Position(identity.runs().current(), store.logEnd()));
          onView.accept(
              new View(
                  identity, origins, new Bookmark(pulled), store.logEnd(), isComplete, lagging));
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
