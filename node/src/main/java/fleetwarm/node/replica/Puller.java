package fleetwarm.node.replica;

import fleetwarm.node.replica.Backlog.Wanted;
import fleetwarm.node.replica.Origins.Origin;
import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.GetChunks;
import fleetwarm.node.replica.PeerMessage.GetEntries;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.Nothing;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import fleetwarm.node.replica.PeerMessage.Several;
import fleetwarm.node.replica.PeerMessage.Values;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.StandIns;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Copies one peer's log: the names in a page, then the entries that this node lacks, then the
 * chunks that those lack. It reads on in the log between two batches of entries, so the {@link
 * Backlog} soon shows which builds lack nothing. A batch has many builds, since each costs round
 * trips and a commit. One method a step; any failure starts again after the last page that was
 * copied whole.
 */
final class Puller {
  private static final long IDLE_INTERVAL_MS = 200;

  /** While all members are ready, the rounds of the heartbeats or the {@link Pulse} will do. */
  private static final long CALM_INTERVAL_MS = 600;

  private static final long RETRY_INTERVAL_MS = 50;
  private static final int MAX_ENTRIES_PER_CALL = 512;
  private static final int MIN_ENTRIES_PER_CALL = 2;
  private static final int CHUNKS_PER_ENTRY = 8;

  /**
   * Calls are kept to about this much more than a round trip, by asking for less on a thin link.
   */
  private static final long TRANSFER_MS = 1_000;

  /** For so long, other pullers leave a batch's builds alone. This peer may be slow or hung. */
  private static final long LEFT_ALONE_MS = 500;

  final Peer peer;

  private final Self self;
  private final Store store;
  private final Origins origins;
  private final Host host;
  private final Rounds rounds;
  private final Line line;
  private final Backlog backlog;
  private int entriesPerCall = MAX_ENTRIES_PER_CALL;
  private final Map<Hash, List<Wanted>> copying = new LinkedHashMap<>();
  private long copyingSinceMs;
  private long askedRun = Position.START.run();
  private boolean takesSeveral;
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

  Stream<Wanted> copying() {
    return copying.values().stream().flatMap(List::stream);
  }

  boolean hasJustTaken(Hash build) {
    return copying.containsKey(build) && host.nowMs() < copyingSinceMs + LEFT_ALONE_MS;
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
    copying.clear();
    backlog.clear();
    readPage();
  }

  private void getEntries() {
    Backlog.Page last = backlog.last();
    if (last != null && last.end.run() != askedRun && backlog.builds().size() > 1) {
      askWhetherItTakesSeveral(last.end.run());
      rounds.onProgress();
      return;
    }
    List<List<Wanted>> asked = nextBatch();
    settle();
    if (!asked.isEmpty()) {
      List<Body> requests = new ArrayList<>();
      for (List<Wanted> its : asked) {
        BuildId build = its.get(0).build();
        copying.put(build.fingerprint(), its);
        requests.add(new GetEntries(build, its.stream().map(Wanted::name).toList()));
      }
      copyingSinceMs = host.nowMs();
      get(
          requests,
          replies ->
              getChunks(
                  IntStream.range(0, replies.size())
                      .mapToObj(i -> new Load(asked.get(i), replies.get(i)))
                      .toList()));
      rounds.onProgress();
    } else if (last != null && last.round == null) {
      readPage();
    } else if (rounds.areAllReady()) {
      endRound(0, CALM_INTERVAL_MS);
    } else {
      endRound(0, self.standing().serves() ? IDLE_INTERVAL_MS : RETRY_INTERVAL_MS);
    }
  }

  private void askWhetherItTakesSeveral(long run) {
    line.call(
        new Nothing(),
        (greeting, reply) -> {
          askedRun = run;
          takesSeveral = reply instanceof Several;
          getEntries();
        });
  }

  /**
   * The entries of as many builds as fit, the fewest first. Every other batch begins with the
   * builds that lack least, so that a few entries pass a flood. It leaves a build to another puller
   * that is copying it, while there is other work.
   */
  private List<List<Wanted>> nextBatch() {
    favoursTheShortest = !favoursTheShortest;
    List<Hash> builds = favoursTheShortest ? backlog.shortestFirst() : backlog.oldestFirst();
    List<List<Wanted>> batch = batchOf(builds.stream().filter(rounds::isLeftAlone).toList());
    return batch.isEmpty() ? batchOf(builds) : batch;
  }

  private List<List<Wanted>> batchOf(List<Hash> builds) {
    List<List<Wanted>> batch = new ArrayList<>();
    Set<Hash> taken = builds.isEmpty() ? Set.of() : rounds.underWay();
    int room = entriesPerCall;
    for (int i = 0; i < builds.size() && room > 0; i++) {
      List<Wanted> its = backlog.lacking(builds.get(i), room, taken);
      if (!its.isEmpty()) {
        batch.add(its);
        room = takesSeveral ? room - its.size() : 0;
      }
    }
    batch.sort(Comparator.comparingInt(List::size));
    return batch;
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

  private void afterBatch() {
    for (Hash build : copying.keySet()) {
      var unused = backlog.lacking(build, 1);
    }
    copying.clear();
    boolean hasMore = !backlog.builds().isEmpty();
    if (hasMore && isListingDue() && !backlog.isFull()) {
      settle();
      readPage();
      rounds.onProgress();
    } else {
      getEntries();
    }
  }

  /** Each build's entries are stored as soon as their chunks are. */
  private void getChunks(List<Load> loads) {
    List<Load> waiting = new ArrayList<>();
    List<Body> requests = new ArrayList<>();
    int room = CHUNKS_PER_ENTRY * entriesPerCall;
    for (Load load : loads) {
      if (!store.isCurrent(load.build)) {
        continue;
      }
      List<Hash> missing = store.missingChunks(load.build, load.entries);
      if (!missing.isEmpty()) {
        waiting.add(load);
        if (room > 0) {
          requests.add(
              new GetChunks(load.build, missing.subList(0, Math.min(missing.size(), room))));
        }
        room -= missing.size();
      } else if (!putEntries(load)) {
        skim();
        return;
      }
    }
    if (waiting.isEmpty()) {
      store.whenDurable(this::afterBatch);
    } else {
      get(requests, replies -> onChunks(waiting, replies));
    }
  }

  private void onChunks(List<Load> loads, List<Values> replies) {
    for (int i = 0; i < replies.size(); i++) {
      Load load = loads.get(i);
      Values chunks = replies.get(i);
      if (!hasRoom(load, chunks.bytes())) {
        skim();
        return;
      }
      if (store.isCurrent(load.build)) {
        chunks.values().forEach(chunk -> store.putChunk(load.build, Chunk.of(chunk)));
      }
      load.chunkBytes += chunks.bytes();
    }
    store.whenRoom(() -> getChunks(loads));
  }

  /** Returns false if there is no room. */
  private boolean putEntries(Load load) {
    if (!hasRoom(load, load.entryBytes)) {
      return false;
    }
    long bytes = load.entryBytes + load.chunkBytes;
    store.putApart(
        load.build,
        load.entries,
        record -> origins.note(new Origin(load.build, record, peer.member, load.origin, bytes)));
    return true;
  }

  /** Notes are few and tiny, and an operator needs them to make room. */
  private boolean hasRoom(Load load, long bytes) {
    return load.entries.stream().allMatch(Note::isTiny)
        || load.build.fingerprint().equals(BallotBox.BUILD)
        || StandIns.include(load.build.fingerprint())
        || store.hasRoomFor(bytes);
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
  private void get(List<Body> requests, Consumer<List<Values>> then) {
    long startMs = host.nowMs();
    int before = entriesPerCall;
    // This stands if the call fails.
    entriesPerCall = Math.max(before / 4, MIN_ENTRIES_PER_CALL);
    line.call(
        requests.size() == 1 ? requests.get(0) : new Several(requests),
        (greeting, reply) -> {
          if (host.nowMs() - startMs < peer.roundTripMs + TRANSFER_MS) {
            entriesPerCall = Math.min(2 * before, MAX_ENTRIES_PER_CALL);
          }
          List<Body> replies = reply instanceof Several several ? several.bodies() : List.of(reply);
          if (replies.stream()
              .allMatch(each -> each instanceof Values found && !found.values().isEmpty())) {
            then.accept(replies.stream().limit(requests.size()).map(Values.class::cast).toList());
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
    copying.clear();
    backlog.clear();
    notBeforeMs = host.nowMs() + minPauseMs;
    dueMs = host.nowMs() + maxPauseMs;
    rounds.onProgress();
  }

  /** The entries of one build that a batch has brought. What did not fit stays in the backlog. */
  private static final class Load {
    final BuildId build;
    final List<Entry> entries;
    final Position origin;
    final long entryBytes;
    long chunkBytes;

    Load(List<Wanted> asked, Values found) {
      build = asked.get(0).build();
      entries = found.values().stream().map(Entry::decode).toList();
      long end =
          asked.stream().limit(entries.size()).mapToLong(Wanted::sequence).max().orElseThrow();
      origin = new Position(asked.get(0).page().end.run(), end);
      entryBytes = found.bytes();
    }
  }
}
