package fleetwarm.node.replica;

import fleetwarm.node.replica.Backlog.Wanted;
import fleetwarm.node.replica.Origins.Origin;
import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.GetChunks;
import fleetwarm.node.replica.PeerMessage.GetEntries;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import fleetwarm.node.replica.PeerMessage.Values;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies one peer's log: the names in a page, then the entries that this node lacks, then the
 * chunks that those lack. It reads on in the log between two batches of entries, so the {@link
 * Backlog} soon shows which builds lack nothing. One method a step; any failure starts again after
 * the last page that was copied whole.
 */
final class Puller {
  private static final long IDLE_INTERVAL_MS = 200;
  private static final long RETRY_INTERVAL_MS = 50;
  private static final int MAX_ENTRIES_PER_CALL = 512;
  private static final int MIN_ENTRIES_PER_CALL = 2;
  private static final int CHUNKS_PER_ENTRY = 8;

  /**
   * Calls are kept to about this much more than a round trip, by asking for less on a thin link.
   */
  private static final long TRANSFER_MS = 1_000;

  final Peer peer;

  private final Self self;
  private final Store store;
  private final Origins origins;
  private final Host host;
  private final Rounds rounds;
  private final Line line;
  private final Backlog backlog;
  private int entriesPerCall = MAX_ENTRIES_PER_CALL;
  private @Nullable Hash copying;
  private boolean favoursTheShortest;
  private boolean busy;
  private long ticket;
  private long notBeforeMs;
  private long dueMs;

  Puller(Peer peer, Self self, Store store, Origins origins, Host host, Rounds rounds) {
    this.peer = peer;
    this.self = self;
    this.store = store;
    this.origins = origins;
    this.host = host;
    this.rounds = rounds;
    backlog = peer.backlog;
    line = new Line(peer, self, host, this::retryLater);
    notBeforeMs = host.nowMs();
    dueMs = notBeforeMs;
  }

  void tick() {
    line.tick();
    if (!busy && host.nowMs() >= notBeforeMs && isListingDue()) {
      readPage();
    }
  }

  /** The build of the entries that are on their way. */
  @Nullable Hash copying() {
    return copying;
  }

  private boolean isListingDue() {
    return host.nowMs() >= dueMs || rounds.lastTicket() > ticket;
  }

  private void readPage() {
    busy = true;
    ticket = rounds.lastTicket();
    Backlog.Page last = backlog.last();
    line.call(new ReadLog(last == null ? peer.cursor() : last.end), this::onPage);
  }

  private void onPage(Greeting greeting, Body reply) {
    if (!(reply instanceof LogPage page)) {
      if (greeting.cluster() == Identity.NONE) {
        // A node with no cluster has an empty store.
        peer.lastRound = new Round(ticket, greeting);
      }
      retryLater();
      return;
    }
    Backlog.Page last = backlog.last();
    if (last != null && last.end.run() != page.end().run()) {
      startOver();
      return;
    }
    backlog.add(page, new Round(ticket, greeting), host.random());
    dueMs = host.nowMs() + (page.isLast() ? IDLE_INTERVAL_MS : 0);
    getEntries();
  }

  private void startOver() {
    copying = null;
    backlog.clear();
    readPage();
  }

  private void getEntries() {
    List<Wanted> asked = nextBatch();
    Backlog.Page last = backlog.last();
    settle();
    if (!asked.isEmpty()) {
      BuildId build = asked.get(0).build();
      copying = build.fingerprint();
      get(
          new GetEntries(build, asked.stream().map(Wanted::name).toList()),
          values -> {
            // What did not fit in the reply stays in the backlog.
            long end =
                asked.stream().limit(values.size()).mapToLong(Wanted::sequence).max().orElseThrow();
            Position origin = new Position(asked.get(0).page().end.run(), end);
            getChunks(build, values.stream().map(Entry::decode).toList(), origin, 0);
          });
      rounds.onProgress();
    } else if (last != null && last.round == null) {
      readPage();
    } else {
      endRound(0, self.standing().serves() ? IDLE_INTERVAL_MS : RETRY_INTERVAL_MS);
    }
  }

  /**
   * Every other batch is of the build that lacks least, so that a few entries pass a flood. It
   * leaves a build to another puller that is copying it, while there is other work.
   */
  private List<Wanted> nextBatch() {
    favoursTheShortest = !favoursTheShortest;
    List<Wanted> batch = List.of();
    while (batch.isEmpty() && !backlog.builds().isEmpty()) {
      Hash build = choose(rounds::isLeftAlone).or(() -> choose(any -> true)).orElseThrow();
      batch = backlog.lacking(build, entriesPerCall);
    }
    return batch;
  }

  private Optional<Hash> choose(Predicate<Hash> test) {
    return favoursTheShortest ? backlog.shortest(test) : backlog.oldest(test);
  }

  /** Moves the cursor past the pages that have been copied whole. */
  private void settle() {
    for (Backlog.Page page = backlog.takeCopied(); page != null; page = backlog.takeCopied()) {
      peer.advance(page.end);
      if (page.round != null) {
        peer.lastRound = page.round;
        peer.drainedAtMs = host.nowMs();
      }
    }
  }

  private void afterBatch(BuildId build) {
    copying = null;
    boolean hasMore =
        !backlog.lacking(build.fingerprint(), 1).isEmpty() || !backlog.builds().isEmpty();
    if (hasMore && isListingDue() && !backlog.isFull()) {
      settle();
      readPage();
      rounds.onProgress();
    } else {
      getEntries();
    }
  }

  private void getChunks(BuildId build, List<Entry> entries, Position origin, long gotBytes) {
    if (!store.isCurrent(build)) {
      afterBatch(build);
      return;
    }
    List<Hash> missing = store.missingChunks(build, entries);
    if (missing.isEmpty()) {
      if (hasRoom(entries, entries.stream().map(Entry::encoded))) {
        long bytes = gotBytes + sizeOf(entries.stream().map(Entry::encoded));
        store.putApart(
            build,
            entries,
            record -> origins.note(new Origin(build, record, peer.member, origin, bytes)));
        store.whenDurable(() -> afterBatch(build));
      } else {
        skim();
      }
      return;
    }
    get(
        new GetChunks(
            build, missing.subList(0, Math.min(missing.size(), CHUNKS_PER_ENTRY * entriesPerCall))),
        values -> {
          if (!hasRoom(entries, values.stream())) {
            skim();
            return;
          }
          if (store.isCurrent(build)) {
            values.forEach(chunk -> store.putChunk(build, Chunk.of(chunk)));
          }
          long bytes = gotBytes + sizeOf(values.stream());
          store.whenRoom(() -> getChunks(build, entries, origin, bytes));
        });
  }

  /** Notes are few and tiny, and an operator needs them to make room. */
  private boolean hasRoom(List<Entry> entries, Stream<byte[]> values) {
    return entries.stream().allMatch(Note::isTiny) || store.hasRoomFor(sizeOf(values));
  }

  private static long sizeOf(Stream<byte[]> values) {
    return values.mapToLong(value -> value.length).sum();
  }

  /**
   * With no room for a page, it reads the rest of the log only for the retirements that make some.
   * That is no round, so the node does not pass for complete.
   */
  private void skim() {
    Backlog.Page last = Objects.requireNonNull(backlog.last());
    skimAfter(last.end, last.round != null);
  }

  private void skimAfter(Position end, boolean isLast) {
    if (isLast) {
      endRound(IDLE_INTERVAL_MS, IDLE_INTERVAL_MS);
      return;
    }
    line.call(
        new ReadLog(end),
        (greeting, reply) -> {
          if (reply instanceof LogPage next) {
            next.records().forEach(record -> store.raiseEpoch(record.build()));
            skimAfter(next.end(), next.isLast());
          } else {
            retryLater();
          }
        });
  }

  /** An empty reply means that the peer retired the build or lost its disk since the page. */
  private void get(Body request, Consumer<List<byte[]>> then) {
    long startMs = host.nowMs();
    int before = entriesPerCall;
    // This stands if the call fails.
    entriesPerCall = Math.max(before / 4, MIN_ENTRIES_PER_CALL);
    line.call(
        request,
        (greeting, reply) -> {
          if (host.nowMs() - startMs < peer.roundTripMs + TRANSFER_MS) {
            entriesPerCall = Math.min(2 * before, MAX_ENTRIES_PER_CALL);
          }
          if (reply instanceof Values found && !found.values().isEmpty()) {
            then.accept(found.values());
          } else {
            startOver();
          }
        });
  }

  private void retryLater() {
    endRound(RETRY_INTERVAL_MS, RETRY_INTERVAL_MS);
  }

  private void endRound(long minPauseMs, long maxPauseMs) {
    busy = false;
    copying = null;
    backlog.clear();
    notBeforeMs = host.nowMs() + minPauseMs;
    dueMs = host.nowMs() + maxPauseMs;
    rounds.onProgress();
  }
}
