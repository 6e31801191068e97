package fleetwarm.node.serve;

import fleetwarm.node.replica.BallotBox;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.StandIns;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a node's statuses. Each costs what it lists, and lists a page at most. Any thread may call
 * it.
 */
final class Statuses {
  private static final long PAGE_BYTES = 2 << 20;

  /** Notes that must come from the disk end a page sooner, since a caller waits only so long. */
  private static final long PAGE_MS = 500;

  private static final int MAX_WAITING = 4_096;

  /** The builds that a status lists, and whether its caller must ask for pages instead. */
  record Page(List<NodeStatus.Build> builds, boolean isCut) {}

  private final ServingContext context;
  private final BuildRecords records;
  private final Holdings holdings;
  private final Usage usage;
  private final Attendance attendance;
  private final Revocations revocations;
  private final IntSupplier followers;

  /** One at a time, so that the other workers are left to the feeds. */
  private final Readings readings;

  Statuses(
      ServingContext context,
      BuildRecords records,
      Holdings holdings,
      Usage usage,
      Attendance attendance,
      Revocations revocations,
      IntSupplier followers) {
    this.context = context;
    this.records = records;
    this.holdings = holdings;
    this.usage = usage;
    this.attendance = attendance;
    this.revocations = revocations;
    this.followers = followers;
    readings = new Readings(context.workers(), 1, MAX_WAITING, context.log());
  }

  void answer(Request.Status asked, Reply reply) {
    list(() -> first(asked, reply.scope()), reply);
  }

  void answer(Request.StatusPage asked, Reply reply) {
    list(
        () -> new Page(fill(holdings.after(asked.after(), reply.scope()), 1).builds(), false),
        reply);
  }

  /** For the other questions of tools, whose answers grow with the followers that they list. */
  void answer(Function<Member, Answer> tell, Reply reply) {
    context
        .replica()
        .ask(
            reply,
            replica -> {
              Member member = replica.member();
              readings.answer(reply, () -> tell.apply(member));
            });
  }

  private void list(Supplier<Page> page, Reply reply) {
    with(reply.scope(), status -> readings.answer(reply, () -> status.apply(page.get())));
  }

  /** Get the page on another thread than the replica's, since it reads notes. */
  void with(Scope scope, Consumer<Function<Page, NodeStatus>> then) {
    context
        .replica()
        .forClient(
            replica -> {
              Member member = replica.member();
              Standing now = replica.standing();
              List<NodeStatus.Peer> peers = replica.peers();
              long gapMs = replica.lastGapEpochMs();
              then.accept(page -> status(member, now, peers, gapMs, scope, page));
            });
  }

  private NodeStatus status(
      Member member,
      Standing now,
      List<NodeStatus.Peer> peers,
      long lastGapEpochMs,
      Scope scope,
      Page page) {
    String full = holdings.fullness(scope).words();
    if (page.isCut()) {
      full += (full.isEmpty() ? "" : "; ") + NodeStatus.CROWDED + "any digit";
    }
    boolean turnsAway = now.isReady() && context.room().spool.hasTurnedAway();
    long ballotBytes =
        scope.admits(BallotBox.BUILD) ? context.shelf().build(BallotBox.BUILD).bytes() : 0;
    return new NodeStatus(
        member,
        now.isReady(),
        now.isConfirmed(),
        (turnsAway ? NodeStatus.TURNS_AWAY : now.words())
            + (full.isEmpty() ? "" : NodeStatus.FULL + full),
        holdings.bytes(scope) - ballotBytes,
        followers.getAsInt(),
        peers,
        page.builds(),
        lastGapEpochMs);
  }

  private Page first(Request.Status asked, Scope scope) {
    if (asked.name().isEmpty()) {
      return fill(holdings.after(null, scope), 2);
    }
    List<Holding> meant =
        asked.mayBeDigits() ? holdings.beginningWith(asked.name(), scope) : List.of();
    boolean isAFingerprint = !meant.isEmpty() && asked.name().length() == 2 * Hash.BYTES;
    List<Holding> named =
        isAFingerprint ? List.of() : records.kinship.mentioning(asked.name(), endOfAPage());
    if (named == null) {
      return new Page(List.of(), /* isCut= */ true);
    }
    Map<Hash, Holding> all = new TreeMap<>();
    Stream.concat(meant.stream(), named.stream())
        .filter(build -> scope.admits(build.id().fingerprint()))
        .forEach(build -> all.put(build.id().fingerprint(), build));
    return fill(all.values().stream(), 2);
  }

  private Page fill(Stream<Holding> builds, int pages) {
    BooleanSupplier isOverdue = endOfAPage();
    List<NodeStatus.Build> listed = new ArrayList<>();
    Iterator<Holding> rest = builds.filter(Statuses::isListed).iterator();
    for (long bytes = 0; rest.hasNext(); ) {
      if (bytes >= pages * PAGE_BYTES || (bytes > 0 && isOverdue.getAsBoolean())) {
        return new Page(listed, /* isCut= */ true);
      }
      BuildRecord record = records.of(rest.next());
      listed.add(of(record));
      bytes += record.statusBytes();
    }
    return new Page(listed, /* isCut= */ false);
  }

  private BooleanSupplier endOfAPage() {
    long endMs = context.nowMs() + PAGE_MS;
    return () -> context.nowMs() >= endMs;
  }

  static boolean isListed(Holding build) {
    Hash fingerprint = build.id().fingerprint();
    return !StandIns.include(fingerprint) && !fingerprint.equals(BallotBox.BUILD);
  }

  /** A quiet follower asks seldom, but uses its build for as long as it is there. */
  void noteUse(Hash build) {
    attendance.cohortAt(build, context.nowMs()).ifPresent(cohort -> usage.touch(build, cohort));
  }

  NodeStatus.Build of(BuildRecord record) {
    Holding build = record.held();
    noteUse(record.fingerprint());
    NodeStatus.Build own =
        build.bytes() == 0
            ? record.status(0, 0)
            : record.status(usage.lastUsedAnywhereMs(build), usage.lastSeenInUseMs(build));
    List<Note> ofRelease = RetiredReleases.notesOn(record, context.shelf());
    if (!record.notes().revoked() && revocations.cover(record)) {
      ofRelease.add(Revocation.NOTE);
    }
    return ofRelease.isEmpty() ? own : own.with(own.notes().and(new BuildNotes(ofRelease)));
  }
}
