package fleetwarm.node.replica;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.LastingRevocations;
import fleetwarm.node.store.StandIns;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Ballot;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Request.Members.Move;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Seating;
import fleetwarm.protocol.Sender;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One member of a cluster. Call {@link #tick} every {@link #TICK_MS}. */
public final class Replica {
  public static final long TICK_MS = 50;

  private final Store store;
  private final Host host;
  private final Self self;
  private final Origins origins;
  private final Rounds rounds;
  private final CatchUp catchUp;
  private final LostRemovals lostRemovals;
  private final Barriers barriers;
  private final Pulse pulse;
  private final Intake intake;
  private final Retirements retirements;
  private final BallotBox ballots;
  private Roster roster;
  private volatile Sender sender;
  private @Nullable Gossip gossip;
  private @Nullable Gaps gaps;
  private @Nullable UnseenStart unseenStart;

  /**
   * @param acceptLoss whether to settle for what all members have left, though most have lost data
   * @throws IllegalArgumentException if the store is another member's
   */
  public Replica(Members members, Store store, Host host, boolean acceptLoss, Quotas quotas) {
    this.store = store;
    this.host = host;
    self = new Self(members, store, host, this::onOtherMembers);
    origins = new Origins();
    rounds = new Rounds(self, store, origins, host, this::advance);
    catchUp = new CatchUp(self, rounds, host, acceptLoss);
    lostRemovals = new LostRemovals(members, self, rounds.peers(), store, host, acceptLoss);
    barriers = new Barriers(self, rounds, host);
    pulse = new Pulse(barriers, host);
    intake = new Intake(store, quotas, host);
    ballots = new BallotBox(store);
    retirements = new Retirements(self, store, rounds, ballots, host);
    roster = self.members().roster();
    sender = introduction();
  }

  /** Reads that are waiting need rounds of the new generation. */
  private void onOtherMembers() {
    roster = self.members().roster();
    rounds.followMembers();
    rounds.drawTicket();
    sender = introduction();
  }

  /** Any thread may call this. */
  public Sender sender() {
    return sender;
  }

  private Sender introduction() {
    long cluster = self.standing() == Standing.FORMING ? Identity.NONE : self.identity().cluster();
    return new Sender(cluster, roster, self.members().selfName(), standing().isReady());
  }

  public Roster roster() {
    return roster;
  }

  /** How many members come before this one. */
  public int place() {
    return roster.names().indexOf(self.members().selfName());
  }

  /** Call it before {@link #share}, and before the node listens. */
  public void markStart(StartMarks marks) {
    unseenStart = new UnseenStart(marks, self.identity().runs());
  }

  /** From now on, tells the peers of these uses and of late feeds, and hears of theirs. */
  public void share(Uses uses, FeedLag lag, InstantSource wallClock) {
    gossip = new Gossip(uses, lag, self, rounds.peers(), host);
    gaps = new Gaps(self, store, host, wallClock, unseenStart != null && unseenStart.isRepeat());
  }

  /** See {@link NodeStatus#lastGapEpochMs}. */
  public long lastGapEpochMs() {
    return gaps == null ? 0 : gaps.lastEpochMs();
  }

  /**
   * Notes that the node is stopping as it was told to, and runs {@code then} once that is durable.
   */
  public void noteCleanStop(Runnable then) {
    if (gaps != null) {
      gaps.noteCleanStop();
    }
    store.whenDurable(then);
  }

  public void tick() {
    pulse.tick(self.standing().serves());
    lostRemovals.tick();
    advance();
    if (gossip != null) {
      gossip.tick();
    }
    store.flush();
  }

  private void advance() {
    if (self.hasStarted()) {
      if (gaps != null) {
        gaps.advance();
      }
      retirements.advance();
      catchUp.advance();
      sender = introduction();
      barriers.advance();
      rounds.tick();
    }
  }

  public Standing standing() {
    if (self.members().isGuest()) {
      return Standing.GUEST;
    }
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

  /** See {@link CatchUp#hasAcceptedLoss}. */
  public boolean hasAcceptedLoss() {
    return catchUp.hasAcceptedLoss();
  }

  /** It changes whenever a tool has ruled out the changes that were begun in that generation. */
  public long lastClosed(int generation) {
    return Ballot.lastClosed(ballots.of(generation));
  }

  public Member member() {
    boolean isMember = self.standing() != Standing.FORMING && !self.members().isGuest();
    long cluster = isMember ? roster.idIn(self.identity().cluster()) : Identity.NONE;
    return new Member(cluster, roster.size(), self.members().self());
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
    self.adopt(caller.cluster(), caller.roster());
    lostRemovals.hear(caller);
    if (!self.isSameCluster(caller)) {
      return new PeerMessage(self.greeting(List.of()), new PeerMessage.Nothing());
    }
    Peer peer = rounds.peerAt(caller.member());
    if (caller.member() != Members.NO_SEAT) {
      self.compareWith(caller);
      retirements.hear(caller);
    }
    if (peer != null && self.register().isUnheardOf(caller)) {
      host.network().lookUpAgain(peer.seat);
    }
    if (gaps != null && peer != null) {
      gaps.hear(peer.seat, caller);
    }
    if (unseenStart != null && peer != null) {
      unseenStart.hear(caller);
    }
    if (gossip != null) {
      gossip.hear(request.body());
    }
    return new PeerMessage(
        self.greeting(peer == null ? List.of() : peer.sightings()),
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
    } else if (Revocation.isAllOf(publish)) {
      revoke(publish, reply);
    } else if (StandIns.include(publish.fingerprint())) {
      reply.accept(new Refused(Reason.INVALID, "that is not a build, and can only be revoked"));
    } else if (heldBuilds().contains(publish.fingerprint())) {
      reply.accept(new Refused(Reason.BUSY, "the members are voting on retiring the build"));
    } else {
      store.recheck(); // It may have all the entries already.
      intake.publish(publish, this::receipt, whileServing(reply));
    }
  }

  /** A revocation outlasts every epoch, so neither a retire's votes nor another epoch refuse it. */
  private void revoke(Request.Publish asked, Consumer<Answer> reply) {
    long epoch = store.build(asked.fingerprint()).id().epoch();
    store.recheck();
    intake.publish(
        new Request.Publish(asked.fingerprint(), epoch, asked.entries(), asked.chunks()),
        stored -> receipt(asked.epoch()),
        whileServing(reply));
  }

  /** The builds that this node holds for a retire, or has voted on. */
  public List<Hash> heldBuilds() {
    return retirements.heldBuilds();
  }

  /** Whether the build has its {@link Revocation}, and so stays revoked through a retire. */
  public boolean isRevokedForGood(Hash fingerprint) {
    return LastingRevocations.isIn(store.build(fingerprint).id(), store);
  }

  /**
   * Takes a step of a retire, ready or not. {@code describe} reads a build's notes from the shelf.
   */
  public void retire(
      Request.Retire retire, Function<Holding, NodeStatus.Build> describe, Consumer<Answer> reply) {
    if (self.isSilent()
        || self.standing() == Standing.FORMING
        || member().cluster() == Identity.NONE) {
      reply.accept(standing().refusal());
      return;
    }
    if (retire.fingerprint().equals(BallotBox.BUILD)) {
      reply.accept(new Refused(Reason.INVALID, "the changes of members are kept for good"));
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

  /** Tells of the members or takes a step in changing them, ready or not. */
  public void members(Request.Members request, Consumer<Answer> reply) {
    Roster named = request.roster();
    Move step = request.step();
    if (step == Move.INVITE && named != null) {
      self.acceptInvitation(request.cluster(), named, request.number());
    } else if (step == Move.ENACT) {
      self.adopt(request.cluster(), named);
    } else if (step == Move.CAST && takesBallots(request)) {
      ballots.cast(request.generation(), new Ballot(request.number(), named));
    } else if (step == Move.COUNT && takesBallots(request)) {
      completeView(
          BallotBox.BUILD,
          view ->
              reply.accept(
                  view.isComplete()
                      ? seating(ballots.of(request.generation()), true)
                      : View.UNSURE),
          reply);
      return;
    } else if (step == Move.REHEARSE && named != null && isOfThisGeneration(request)) {
      reply.accept(seating(List.of(), barriers.wouldPassAmong(named, request.number() != 0)));
      return;
    } else if (step != Move.ASK && request.generation() >= roster.generation()) {
      reply.accept(new Refused(Reason.NOT_READY, "the node has not caught up with these members"));
      return;
    }
    boolean isCaughtUp = isCaughtUp() && !store.lacksFiles();
    int generation = roster.generation();
    Consumer<Answer> then = step == Move.CAST ? whileServing(reply) : reply;
    store.whenDurable(
        () -> then.accept(seating(List.of(), isCaughtUp && generation == roster.generation())));
  }

  private boolean isOfThisGeneration(Request.Members request) {
    return request.cluster() == self.identity().cluster()
        && request.generation() == roster.generation();
  }

  private boolean takesBallots(Request.Members request) {
    return isOfThisGeneration(request) && self.standing() == Standing.READY && isCaughtUp();
  }

  /** Whoever it has pulled from in this generation saves nothing more in an earlier one. */
  private boolean isCaughtUp() {
    return barriers.hasHeardAConfirmedMajority();
  }

  private Seating seating(List<Ballot> cast, boolean isCaughtUp) {
    Identity identity = self.identity();
    Receipt own = receipt(0);
    return new Seating(
        introduction().cluster(),
        roster,
        self.members().selfName(),
        identity.runs().current(),
        new Receipt(own.member(), 0, own.incarnations(), standing().isConfirmed()),
        isCaughtUp,
        cast);
  }

  /** The members may have changed since the tool asked for the cluster's id. */
  private boolean isForeignUnpin(Entry entry) {
    long cluster = self.identity().cluster();
    return LongStream.rangeClosed(cluster, roster.idIn(cluster))
        .allMatch(id -> BuildNotes.isUnpinElsewhere(entry, id));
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
      pulse.joinARead();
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
    Map<Integer, Position> pulled = new HashMap<>();
    rounds.peers().forEach(peer -> pulled.put(peer.member, peer.cursor()));
    store.whenDurable(
        () -> {
          Identity identity = self.identity();
          pulled.put(
              self.members().self(), new Position(identity.runs().current(), store.logEnd()));
          onView.accept(
              new View(
                  identity, origins, Bookmark.of(pulled), store.logEnd(), isComplete, lagging));
        });
  }

  public List<NodeStatus.Peer> peers() {
    List<NodeStatus.Peer> peers = new ArrayList<>();
    for (Peer peer : rounds.peers()) {
      long lagMs = peer.drainedAtMs == Peer.NEVER ? -1 : host.nowMs() - peer.drainedAtMs;
      peers.add(new NodeStatus.Peer(peer.seat.name(), peer.isInTouch(), lagMs));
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
