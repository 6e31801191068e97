package fleetwarm.node.serve;

import fleetwarm.client.Address;
import fleetwarm.codec.MalformedException;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.replica.View;
import fleetwarm.node.savings.Measurements;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.LastingRevocations;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Advice;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Followers;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Onlooker;
import fleetwarm.protocol.Outlook;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Scope;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The entry point for every request of a client. Any thread may call it. */
public final class Service {
  public static final long BEAT_MS = Channels.BEAT_MS;

  private static final int BEATS_PER_SECOND = 10;
  private static final int MAX_FETCHES = 4_096;
  private static final long READ_AHEAD_MS = 200;
  private static final int FEW_ENTRIES = 8;
  private static final int MAX_READINGS = 16_384;

  /** So many short reads may stand before a feed or a heartbeat. */
  private static final int READS_AHEAD = 32;

  /** In all waiting publishes. Each takes 100 bytes of heap and more, however small it was sent. */
  private static final int MAX_CHUNKS = 4 * Limits.MESSAGE_CHUNKS;

  /** They need no key. */
  private static final int MAX_SCRAPES = 16;

  /** A scrape tells of so many builds that have changed last, beside those that are in use. */
  private static final int SCRAPED_BUILDS = 1_024;

  private final ServingContext context;
  private final Supplier<Standing> standing;
  private final Channels channels;
  private final Usage usage;
  private final Stamps stamps;
  private final PublishPacer pacer;
  private final WarmUp warmUp;
  private final PackStocker stocker;
  private final BuildRecords records;
  private final Revocations revocations;
  private final Holdings holdings;
  private final Statuses statuses;
  private final Pins pins;
  private final Elections elections;
  private final Forebears forebears;
  private final ConfirmationBook confirmations = new ConfirmationBook();
  private final Readings readings;
  private final Readings hints;
  private final Readings scrapes;
  private final Readings relayed;
  private final Attendance attendance = new Attendance();
  private final Measurements measurements = new Measurements(Runtime.getRuntime().maxMemory());
  private final ClaimSizes claimSizes = new ClaimSizes();
  private final AtomicInteger fetches = new AtomicInteger();
  private final Semaphore chunkRoom = new Semaphore(MAX_CHUNKS);
  private long beats;
  private String loggedFullness = "";

  /** {@code standing} must be safe to call from any thread. */
  public Service(ServingContext context, Supplier<Standing> standing, InstantSource wallClock) {
    this.context = context;
    this.standing = standing;
    channels = new Channels(context);
    pacer = new PublishPacer(channels.lag, context::nowMs);
    usage = new Usage(context, wallClock);
    stamps = new Stamps(wallClock);
    records = new BuildRecords(context.shelf());
    context
        .replica()
        .withStore(store -> store.onDrop(build -> RetiredReleases.add(store, records.of(build))));
    revocations =
        new Revocations(
            context.shelf(),
            build -> context.replica().withStore(store -> LastingRevocations.put(build, store)));
    readings = new Readings(context.workers(), READS_AHEAD, MAX_READINGS, context.log());
    hints = new Readings(context.bulk(), 1, MAX_FETCHES, context.log());
    scrapes = new Readings(context.bulk(), 1, MAX_SCRAPES, context.log());
    relayed = new Readings(context.workers(), READS_AHEAD, MAX_FETCHES, context.log());
    holdings = new Holdings(context.shelf(), context.room());
    statuses =
        new Statuses(
            context, records, holdings, usage, attendance, revocations, channels::followers);
    pins = new Pins(context, records, readings);
    elections = new Elections(context, revocations, readings, records);
    forebears = new Forebears(context.shelf(), records, revocations);
    stocker = new PackStocker(context, usage, revocations, channels.tallies);
    warmUp = new WarmUp(context, usage, channels);
    context.replica().withReplica(replica -> replica.share(usage, channels.lag, wallClock));
  }

  /** Call every {@link #BEAT_MS}, from one thread. */
  public void beat() {
    channels.beat(() -> confirmations.heartbeat(standing.get().isReady(), context.nowMs()));
    pacer.beat();
    context.replica().withStore(store -> pacer.noteStore(store.bytes(), 0));
    elections.beat(standing.get().isReady());
    if (standing.get().serves()) {
      warmUp.advance();
    }
    if (++beats % BEATS_PER_SECOND == 0) {
      attendance.takeBuilds(context.nowMs()).forEach(statuses::noteUse);
      elections.storeAgain();
      usage.save();
      confirmations.forgetOld(context.nowMs());
      measurements.forgetOld(context.nowMs());
      channels.tallies.tend();
      channels.freeDisk();
      logFullness();
    }
  }

  /**
   * Deletes and makes stored packs, and reads notes ahead. Call every second, from a thread that
   * may wait for the disk.
   */
  public void tendPacks() {
    stocker.tend(standing.get().isReady() ? channels.latestView() : null);
    long endMs = context.nowMs() + READ_AHEAD_MS;
    records.kinship.readAhead(() -> context.nowMs() >= endMs);
  }

  private void logFullness() {
    String words = holdings.fullness(Scope.ALL).words();
    if (words.equals(loggedFullness)) {
      return;
    }
    loggedFullness = words;
    if (words.isEmpty()) {
      context.log().info("there is room again");
    } else {
      context.log().warn("full: {}; retire a build to make room", words);
    }
  }

  public void handle(Request request, Reply reply) {
    Standing now = standing.get();
    try {
      if (request instanceof Request.Status asked) {
        statuses.answer(asked, reply);
      } else if (request instanceof Request.StatusPage page) {
        statuses.answer(page, reply);
      } else if (request instanceof Request.TakeCensus) {
        statuses.answer(member -> new Census(member, Followers.groups(followersFor(reply))), reply);
      } else if (request instanceof Request.ListFollowers) {
        statuses.answer(member -> new Followers(member, followersFor(reply)), reply);
      } else if (request instanceof Request.ListConfirmations asked) {
        statuses.answer(member -> countConfirmations(asked.fingerprint(), member), reply);
      } else if (request instanceof Request.AskPresence asked) {
        statuses.answer(member -> presence(asked, reply.scope(), member), reply);
      } else if (request instanceof Request.AskOutlook asked) {
        statuses.answer(member -> outlook(asked, member), reply);
      } else if (request instanceof Request.Measure measure) {
        measure(measure, reply);
      } else if (request instanceof Request.AskSavings) {
        scrapes.answer(reply, () -> measurements.savings(reply.scope()));
      } else if (request instanceof Request.Retire retire) {
        statuses.noteUse(retire.fingerprint());
        context.replica().withReplica(replica -> retire(retire, replica, reply));
      } else if (request instanceof Request.Members members) {
        members(members, reply);
      } else {
        noteUse(request, reply);
        if (now.serves()) {
          dispatch(request, reply);
        } else {
          reply.answer(now.refusal());
        }
      }
    } catch (MalformedException e) {
      reply.answer(invalid(e));
    }
  }

  private Confirmations countConfirmations(Hash build, Member member) {
    confirmations.count(build, context.nowMs());
    return new Confirmations(
        member, revocations.has(build), confirmations.of(build, context.nowMs()));
  }

  private Presence presence(Request.AskPresence asked, Scope scope, Member member) {
    Set<Hash> builds = new HashSet<>(asked.isForAll() ? attendance.builds() : asked.builds());
    attendance.named(asked.name()).stream()
        .filter(build -> records.of(context.shelf().build(build)).codeEntries() == 0)
        .forEach(builds::add);
    builds.removeIf(build -> !scope.admits(build));
    return new Presence(member, elections.steadyMs(), attendance.cohorts(builds, context.nowMs()));
  }

  private Outlook outlook(Request.AskOutlook asked, Member member) {
    Holding build = context.shelf().build(asked.fingerprint());
    boolean isRevoked =
        revocations.has(asked.fingerprint())
            || records.of(build).releaseWith(asked.traits()).standIns().stream()
                .anyMatch(revocations::has);
    AutoSeeding stage =
        new Cohorts(records.of(build).notes()).stageOf(Cohorts.tagOf(asked.cohort()));
    return new Outlook(member, isRevoked, stage == AutoSeeding.GIVEN_UP, holdings.whyFull(build));
  }

  /** Every member must vote, and by then its shelf has each note that it has acknowledged. */
  private void retire(Request.Retire retire, Replica replica, Reply reply) {
    boolean advances =
        retire.step() == Request.Retire.Step.HOLD || retire.step() == Request.Retire.Step.VOTE;
    Hash build = retire.fingerprint();
    if (retire.isPurge()) {
      reply.answer(new Refused(Reason.INVALID, Revocation.IS_FINAL));
    } else if (advances && revocations.has(build) && !replica.isRevokedForGood(build)) {
      reply.answer(
          new Refused(
              Reason.INVALID,
              "a retire would end this revocation of an earlier release; run the nodes' 'retire'"));
    } else {
      replica.retire(
          retire,
          held -> statuses.of(records.of(held)),
          answer -> pins.share(retire, answer, reply));
    }
  }

  /** A build that has nothing stored saves nothing, and a reader could make up any number. */
  private void measure(Request.Measure request, Reply reply) {
    if (context.shelf().build(request.fingerprint()).entries() > 0) {
      measurements.add(request.fingerprint(), request.measurement(), context.nowMs());
    }
    reply.answer(new Advice());
  }

  private void members(Request.Members request, Reply reply) {
    Roster named = request.roster();
    if (request.step() != Request.Members.Move.ASK && !reply.scope().equals(Scope.ALL)) {
      throw new MalformedException("only the fleet key can change the members");
    } else if (named != null) {
      named.names().forEach(Service::checkAddress);
    }
    context.replica().withReplica(replica -> replica.members(request, reply::answer));
  }

  private static void checkAddress(String name) {
    try {
      var unused = Address.parseOne(name);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  /** A request that is refused shows as well as any that its build is in use. */
  private void noteUse(Request request, Reply reply) {
    if (request instanceof Request.Publish publish && hasCode(publish)) {
      usage.touch(publish.fingerprint(), cohortOf(publish));
    } else if (request instanceof Request.Follow follow && !Onlooker.isMarked(follow.cohort())) {
      usage.touch(follow.fingerprint(), follow.cohort());
      if (follow.state().equals(Census.REVOKED)) {
        confirmations.note(follow.fingerprint(), reply.caller(), context.nowMs());
      }
    } else if (request instanceof Request.FetchRoutine fetch
        && !Onlooker.isMarked(fetch.cohort())) {
      usage.touch(fetch.fingerprint(), fetch.cohort());
    } else if (request instanceof Request.Bid bid) {
      attendance.note(bid, context.nowMs());
    }
  }

  private List<Followers.Follower> followersFor(Reply reply) {
    return attendance.followers(reply.scope(), context.nowMs());
  }

  private static boolean hasCode(Request.Publish publish) {
    return !publish.entries().stream().allMatch(Note::isNote);
  }

  private static String cohortOf(Request.Publish publish) {
    return publish.entries().get(0).label().cohort();
  }

  private void dispatch(Request request, Reply reply) {
    if (request instanceof Request.Publish publish) {
      publish(publish, reply);
    } else if (request instanceof Request.Follow follow) {
      follow(follow, reply);
    } else if (request instanceof Request.FetchName fetch) {
      fetch(
          fetch.fingerprint(),
          revocations.guard(
              fetch.fingerprint(),
              view ->
                  view.vouchFor(Fetch.byName(context.shelf(), fetch.fingerprint(), fetch.name()))),
          reply);
    } else if (request instanceof Request.FetchRoutine fetch) {
      Function<View, Answer> read = view -> view.vouchFor(byRoutine(fetch));
      boolean onlyLooks = Onlooker.isMarked(fetch.cohort());
      fetch(
          fetch.fingerprint(),
          onlyLooks ? read : revocations.guard(fetch.fingerprint(), read),
          reply);
    } else if (request instanceof Request.Report report) {
      report(report, reply);
    } else if (request instanceof Request.Nearest nearest) {
      hints.answer(reply, () -> records.nearest(nearest)); // A hint waits for no peer.
    } else if (request instanceof Request.Inherit heir) {
      context
          .replica()
          .completeView(
              heir.fingerprint(),
              view -> hints.answer(reply, () -> forebears.answer(heir, view)),
              reply::answer);
    } else if (request instanceof Request.Bid bid) {
      elections.hear(bid, reply);
    }
  }

  private void follow(Request.Follow follow, Reply reply) {
    Bookmark bookmark = channels.bookmarkOf(follow.cursor());
    if (bookmark == null) {
      reply.answer(new Refused(Reason.NOT_READY, "the node has only just started"));
      return;
    }
    // Polls are looked at once a beat, and must be answered within their wait.
    long deadlineMs = context.nowMs() + follow.waitMs() - BEAT_MS;
    Poll poll = new Poll(follow, bookmark, deadlineMs, revocations.guard(follow, reply));
    if (!Onlooker.isMarked(follow.cohort()) && !poll.isBesideAPack()) {
      attendance.note(follow, reply, context.nowMs());
    }
    if (!confirmations.hold(new Poll(follow, bookmark, deadlineMs, reply))) {
      channels.follow(poll);
    }
  }

  private void publish(Request.Publish publish, Reply reply) {
    if (!chunkRoom.tryAcquire(publish.chunks().size())) {
      reply.answer(new Refused(Reason.BUSY, "too many publishes are waiting"));
      return;
    }
    Consumer<Answer> then =
        answer -> {
          chunkRoom.release(publish.chunks().size());
          // Publishers that a full node refuses must not keep the pack that takes its room.
          if (hasCode(publish) && answer instanceof Answer.Published) {
            String cohort = cohortOf(publish);
            channels.of(publish.fingerprint(), cohort).want();
            usage.touch(publish.fingerprint(), cohort); // A use of an empty build is not kept.
            elections.store(publish.fingerprint(), cohort, reply.scope());
          }
          reply.answer(answer);
        };
    if (!hasCode(publish)) {
      pins.whenCurrent(publish, () -> store(publish, reply.scope(), 0, then), then);
      return;
    }
    long bytes =
        publish.chunks().stream().mapToLong(chunk -> chunk.bytes().length).sum()
            + publish.entries().stream().mapToLong(entry -> entry.encoded().length).sum();
    Consumer<Answer> paced = then.andThen(answer -> pacer.answered());
    pacer.submit(
        bytes,
        reply.uploadMs(),
        () -> store(publish, reply.scope(), bytes, paced),
        () -> then.accept(new Refused(Reason.BUSY, "publishes come faster than feeds are sent")));
  }

  private void store(Request.Publish publish, Scope scope, long pacedBytes, Consumer<Answer> then) {
    context
        .replica()
        .withReplicaAndStore(
            publish.entries().size() > FEW_ENTRIES,
            (replica, store) -> {
              checkAndStore(publish, scope, replica, store, then);
              pacer.noteStore(store.bytes(), pacedBytes);
            });
  }

  private void checkAndStore(
      Request.Publish publish, Scope scope, Replica replica, Store store, Consumer<Answer> then) {
    Request.Publish stamped;
    try {
      claimSizes.check(publish, store);
      stamped = Revocation.isAllOf(publish) ? publish : stamps.stamp(publish, scope, store);
      NoteCheck.check(publish, store);
    } catch (MalformedException e) {
      then.accept(invalid(e));
      return;
    }
    if (pins.meetsARetire(publish, replica)) {
      then.accept(Pins.TWIN_IS_HELD);
    } else if (publish.entries().stream().allMatch(Note::isTiny)
        || !(replica.isRevokedForGood(publish.fingerprint())
            || revocations.has(publish.fingerprint()))) {
      replica.publish(stamped, then);
    } else {
      then.accept(new Refused(Reason.INVALID, "the build is revoked"));
    }
  }

  private static Refused invalid(MalformedException e) {
    return new Refused(Reason.INVALID, String.valueOf(e.getMessage()));
  }

  private Answer.Found byRoutine(Request.FetchRoutine fetch) {
    Channel channel = channels.of(fetch.fingerprint(), fetch.cohort());
    return Fetch.byRoutine(
        context.shelf(),
        channel.build,
        fetch.routine(),
        channel.reports.ranking(context.shelf()),
        fetch.limit());
  }

  private void fetch(Hash build, Function<View, Answer> read, Reply reply) {
    Consumer<Answer> finish =
        answer -> {
          fetches.decrementAndGet();
          reply.answer(answer);
        };
    if (fetches.incrementAndGet() > MAX_FETCHES) {
      finish.accept(new Refused(Reason.BUSY, "too many fetches are waiting"));
      return;
    }
    context
        .replica()
        .completeView(
            build,
            view -> readings.run(reply::isAbandoned, () -> read.apply(view), finish, finish),
            finish::accept);
  }

  /** Its tallies may have to be read. It counts even if its instance has ended meanwhile. */
  private void report(Request.Report report, Reply reply) {
    readings.run(
        () -> false,
        () -> tally(report),
        epoch ->
            context
                .replica()
                .ask(
                    reply,
                    replica -> reply.answer(new Answer.Acknowledged(replica.member(), epoch))),
        reply::answer);
  }

  /** Returns the build's epoch. */
  private long tally(Request.Report report) {
    Holding build = context.shelf().build(report.fingerprint());
    if (build.entries() > 0 && !report.outcomes().isEmpty()) {
      Channel channel = channels.of(report.fingerprint(), report.cohort());
      channel.reports.add(report.outcomes(), build.entries());
      context
          .room()
          .spool
          .packs
          .of(channel.build, channel.cohort)
          .forEach(pack -> pack.hasNewReports = true);
    }
    return build.id().epoch();
  }

  /** Gives nothing if no pack or feed has a segment under that nonce. */
  public void findSegment(
      byte[] nonce,
      BooleanSupplier isAbandoned,
      Consumer<Optional<Stretch>> then,
      Consumer<Refused> onRefusal) {
    relayed.run(
        isAbandoned, () -> Optional.ofNullable(context.room().spool.find(nonce)), then, onRefusal);
  }

  /** Those whose confirmations a tool is counting. */
  public Set<Hash> buildsBeingRevoked() {
    return confirmations.counted();
  }

  /** Whoever reads a {@link Stretch} waits for the disk. */
  public Waits diskWaits() {
    return context.room().spool.waits;
  }

  public Standing standing() {
    return standing.get();
  }

  /** Whether it has lately refused a follower for want of room. */
  public boolean turnsFollowersAway() {
    return context.room().spool.hasTurnedAway();
  }

  /** Whether the packs that were in use before this start are at hand again. */
  public boolean isWarm() {
    return warmUp.isDone();
  }

  /** Puts the status and the gauges into words, for a caller without a key. */
  public void scrape(
      BiFunction<NodeStatus, Gauges, String> words,
      BooleanSupplier isAbandoned,
      Consumer<String> then,
      Consumer<Refused> onRefusal) {
    statuses.with(
        Scope.ALL,
        status -> scrapes.run(isAbandoned, () -> scrape(status, words), then, onRefusal));
  }

  private String scrape(
      Function<Statuses.Page, NodeStatus> status, BiFunction<NodeStatus, Gauges, String> words) {
    Gauges now = gauges();
    Set<Hash> shown = new LinkedHashSet<>(records.kinship.latestOfEachService());
    now.followers().forEach(group -> shown.add(group.fingerprint()));
    now.savings().builds().forEach(build -> shown.add(build.fingerprint()));
    context
        .shelf()
        .loggedLast(SCRAPED_BUILDS)
        .forEach(build -> shown.add(build.id().fingerprint()));
    List<NodeStatus.Build> builds =
        records.select(shown.stream().map(context.shelf()::build).toList()).stream()
            .map(record -> record.status(0, 0))
            .toList();
    return words.apply(status.apply(new Statuses.Page(builds, /* isCut= */ false)), now);
  }

  public Gauges gauges() {
    Map<String, Long> serviceBytes = new HashMap<>();
    for (Hash build : records.kinship.latestOfEachService()) {
      String service = records.of(context.shelf().build(build)).status(0, 0).service();
      if (!service.isEmpty()) {
        serviceBytes.put(service, holdings.bytesBeside(build));
      }
    }
    Resources room = context.room();
    Kinship.Sums sums = records.kinship.sums();
    return new Gauges(
        channels.heapBytes() + room.tables.bytes(),
        room.spool.bytes() + room.spool.packs.bytes(),
        room.spool.freeBytes(),
        room.quotas.diskBytes(),
        pacer.bytesPerSecond(),
        holdings.fullness(Scope.ALL),
        Followers.groups(attendance.followers(Scope.ALL, context.nowMs())),
        attendance.services(),
        measurements.savings(Scope.ALL),
        sums.builds(),
        sums.entries(),
        serviceBytes);
  }
}
