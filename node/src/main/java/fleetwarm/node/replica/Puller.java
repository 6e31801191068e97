package fleetwarm.node.replica;

import fleetwarm.node.replica.Origins.Origin;
import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.GetChunks;
import fleetwarm.node.replica.PeerMessage.GetEntries;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import fleetwarm.node.replica.PeerMessage.Values;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.LogRecord;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Copies one peer's log, a page at a time: the names in the page, then the entries that this node
 * lacks, then the chunks that those lack. One method a step; any failure starts the page again.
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

  /** An entry that a page names, in a record whose number is at most {@code sequence}. */
  private record Wanted(BuildId build, Hash name, long sequence) {}

  /** A page that is being copied. */
  private record Work(LogPage page, Greeting greeting, Deque<Wanted> wanted) {}

  private final Peer peer;
  private final Self self;
  private final Store store;
  private final Origins origins;
  private final Host host;
  private final Rounds rounds;
  private final Line line;
  private int entriesPerCall = MAX_ENTRIES_PER_CALL;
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
    line = new Line(peer, self, host, this::retryLater);
    notBeforeMs = host.nowMs();
    dueMs = notBeforeMs;
  }

  void tick() {
    line.tick();
    long nowMs = host.nowMs();
    if (!busy && nowMs >= notBeforeMs && (nowMs >= dueMs || rounds.lastTicket() > ticket)) {
      readPage();
    }
  }

  private void readPage() {
    busy = true;
    ticket = rounds.lastTicket();
    line.call(new ReadLog(peer.cursor()), this::onPage);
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
    List<Wanted> wanted = new ArrayList<>();
    long sequence = page.end().sequence() - page.records().size();
    for (LogRecord record : page.records()) {
      store.raiseEpoch(record.build());
      sequence++;
      for (Hash name : record.names()) {
        wanted.add(new Wanted(record.build(), name, sequence));
      }
    }
    stagger(wanted);
    getEntries(new Work(page, greeting, new ArrayDeque<>(wanted)));
  }

  /**
   * Pullers that each begin at another place seldom fetch the same entry. It rotates the first
   * half, the next quarter and so on, so that the latest entries stay last; see {@link Origins}.
   */
  private void stagger(List<Wanted> wanted) {
    for (int from = 0, size; (size = (wanted.size() - from) / 2) > 1; from += size) {
      Collections.rotate(wanted.subList(from, from + size), host.random().nextInt(size));
    }
  }

  private void getEntries(Work work) {
    Deque<Wanted> wanted = work.wanted();
    while (!wanted.isEmpty() && !lacks(wanted.getFirst())) {
      wanted.removeFirst();
    }
    if (wanted.isEmpty()) {
      finish(work);
      return;
    }
    BuildId build = wanted.getFirst().build();
    List<Wanted> asked = takeLacking(wanted, build);
    get(
        new GetEntries(build, asked.stream().map(Wanted::name).toList()),
        values -> {
          // What did not fit in the reply is asked for again.
          while (asked.size() > values.size()) {
            wanted.addFirst(asked.remove(asked.size() - 1));
          }
          long last = asked.stream().mapToLong(Wanted::sequence).max().orElseThrow();
          Position origin = new Position(work.page().end().run(), last);
          getChunks(work, build, values.stream().map(Entry::decode).toList(), origin, 0);
        });
  }

  private boolean lacks(Wanted wanted) {
    return store.isCurrent(wanted.build()) && !store.hasEntry(wanted.build(), wanted.name());
  }

  /** Takes the next lacking entries of one build out of the queue. */
  private List<Wanted> takeLacking(Deque<Wanted> wanted, BuildId build) {
    List<Wanted> taken = new ArrayList<>();
    for (Iterator<Wanted> all = wanted.iterator();
        all.hasNext() && taken.size() < entriesPerCall; ) {
      Wanted next = all.next();
      if (next.build().equals(build)) {
        all.remove();
        if (lacks(next)) {
          taken.add(next);
        }
      }
    }
    return taken;
  }

  private void getChunks(
      Work work, BuildId build, List<Entry> entries, Position origin, long gotBytes) {
    if (!store.isCurrent(build)) {
      getEntries(work);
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
        store.whenDurable(() -> getEntries(work));
      } else {
        skimAfter(work.page());
      }
      return;
    }
    get(
        new GetChunks(
            build, missing.subList(0, Math.min(missing.size(), CHUNKS_PER_ENTRY * entriesPerCall))),
        values -> {
          if (!hasRoom(entries, values.stream())) {
            skimAfter(work.page());
            return;
          }
          if (store.isCurrent(build)) {
            values.forEach(chunk -> store.putChunk(build, Chunk.of(chunk)));
          }
          long bytes = gotBytes + sizeOf(values.stream());
          store.whenRoom(() -> getChunks(work, build, entries, origin, bytes));
        });
  }

  /** Notes are few and tiny, and an operator needs them to make room. */
  private boolean hasRoom(List<Entry> entries, Stream<byte[]> values) {
    return entries.stream().allMatch(Note::isNote) || store.hasRoomFor(sizeOf(values));
  }

  private static long sizeOf(Stream<byte[]> values) {
    return values.mapToLong(value -> value.length).sum();
  }

  /**
   * With no room for a page, it reads the rest of the log only for the retirements that make some.
   * That is no round, so the node does not pass for complete.
   */
  private void skimAfter(LogPage page) {
    if (page.isLast()) {
      endRound(IDLE_INTERVAL_MS, IDLE_INTERVAL_MS);
      return;
    }
    line.call(
        new ReadLog(page.end()),
        (greeting, reply) -> {
          if (reply instanceof LogPage next) {
            next.records().forEach(record -> store.raiseEpoch(record.build()));
            skimAfter(next);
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
            readPage();
          }
        });
  }

  private void finish(Work work) {
    peer.advance(work.page().end());
    if (!work.page().isLast()) {
      readPage();
      return;
    }
    peer.lastRound = new Round(ticket, work.greeting());
    peer.drainedAtMs = host.nowMs();
    endRound(0, self.standing().serves() ? IDLE_INTERVAL_MS : RETRY_INTERVAL_MS);
  }

  private void retryLater() {
    endRound(RETRY_INTERVAL_MS, RETRY_INTERVAL_MS);
  }

  private void endRound(long minPauseMs, long maxPauseMs) {
    busy = false;
    notBeforeMs = host.nowMs() + minPauseMs;
    dueMs = host.nowMs() + maxPauseMs;
    rounds.onRoundEnd();
  }
}
