package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.PartChunk;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A publish on its way. Any thread may call it. */
public final class Publication {
  /** Every state but {@code QUEUED} is final. Only {@code SAVED} says whether nodes have it. */
  public enum State {
    /** It waits for its time, for a majority, or for room in the cache. */
    QUEUED,
    /** A majority of the nodes has stored it. */
    SAVED,
    WITHDRAWN,
    /** It is past a size limit, the outbox was full, or the key is a reader's. */
    REFUSED,
    /** The client was closed first, or could not start. */
    ABANDONED
  }

  /** What to publish. A client's thread asks for it once, and only if it comes to be sent. */
  public interface Content {
    byte[] code();

    /** Lists of claims. Equal lists are stored and sent once, whatever entry has them. */
    List<List<byte[]>> parts();

    /** The heap that only the queued publish keeps in use. It counts towards the outbox's bound. */
    default int heldBytes() {
      return 0;
    }
  }

  /** An entry, and every chunk that it names. */
  record Encoded(Entry entry, List<Chunk> chunks) {}

  /** Content that the collector takes before it lets the program run out of heap. */
  private record SoftContent(SoftReference<Content> content) implements Content {
    @Override
    public byte[] code() {
      return get().code();
    }

    @Override
    public List<List<byte[]>> parts() {
      return get().parts();
    }

    private Content get() {
      Content kept = content.get();
      if (kept == null) {
        throw new MalformedException("the outbox was full, and the heap had no room to spare");
      }
      return kept;
    }
  }

  // The outbox's, under its lock.
  long dueNs;
  long number;
  int place = Schedule.ABSENT;
  List<Chunk> charged = List.of();
  int chargedUnencoded;
  boolean isPastBudget;
  boolean metFullCache;

  /** The loan of its routine that there was when it was made. Once saved, it takes its place. */
  Borrowed.@Nullable Loan replaces;

  /** The publisher's: how many attempts it may have held up by its size. */
  int stalls;

  private final Outbox outbox;
  private final String routine;
  private final long hotness;
  private volatile @Nullable Content content;
  private volatile @Nullable Entry entry;
  private List<Chunk> chunks = List.of();
  private State state = State.QUEUED;
  private long elapsedNs;
  private long epoch;

  Publication(Outbox outbox, String routine, long hotness, Content content, long dueNs) {
    this.outbox = outbox;
    this.routine = routine;
    this.hotness = hotness;
    this.content = content;
    this.dueNs = dueNs;
  }

  public synchronized State state() {
    return state == State.QUEUED ? outbox.stateOfTheRest() : state;
  }

  /** Waits until the state is final or the time is up, and returns it. */
  public State await(long timeoutMs) throws InterruptedException {
    outbox.countWaiter(this, true);
    try {
      return awaitUntil(Clock.after(timeoutMs));
    } finally {
      outbox.countWaiter(this, false);
    }
  }

  private synchronized State awaitUntil(long deadlineNs) throws InterruptedException {
    while (state() == State.QUEUED && Clock.msUntil(deadlineNs) > 0) {
      wait(Clock.msUntil(deadlineNs) + 1L);
    }
    return state();
  }

  synchronized void wake() {
    notifyAll();
  }

  /** Moves the time before which it is not sent, on the clock of {@link System#nanoTime}. */
  public void sendAt(long notBeforeNs) {
    outbox.move(this, notBeforeNs);
  }

  /** Stops trying, as when the feed has supplied the routine. What was sent may still be stored. */
  public void withdraw() {
    outbox.end(this, State.WITHDRAWN, 0);
  }

  /**
   * The entry, whose name a tool can fetch.
   *
   * @throws IllegalStateException if it was refused for its size, or its {@link Content} has not
   *     been asked for
   */
  public Entry entry() {
    Entry known = entry;
    if (known == null) {
      throw new IllegalStateException("the publish is not encoded yet, or is past a size limit");
    }
    return known;
  }

  /** From the time when it was due until the final state. */
  public synchronized long elapsedNs() {
    return state == state() ? elapsedNs : Math.max(0, outbox.shutNs() - dueNs);
  }

  /** The build's epoch in which it was saved. */
  public synchronized long epoch() {
    return epoch;
  }

  int unencodedBytes() {
    Content source = content;
    return source == null ? 0 : source.heldBytes();
  }

  /** Lets the collector take its {@link #unencodedBytes}. Returns false if it has none. */
  boolean holdSoftly() {
    if (unencodedBytes() == 0) {
      return false;
    }
    content = new SoftContent(new SoftReference<>(content));
    return true;
  }

  /** Every chunk that the entry names; none before it is encoded, or once the state is final. */
  synchronized List<Chunk> chunks() {
    return state() == State.QUEUED ? chunks : List.of();
  }

  /**
   * Hashes the content unless that is done. One thread at a time calls it, and holds no lock.
   * Returns null once the state is final, and throws {@link MalformedException} past a limit.
   */
  @Nullable Encoded encode(CacheClient.Config config) {
    Content source = content;
    if (source != null) {
      if (Note.isNote(routine)) {
        throw new MalformedException("that routine name is the cache's own");
      }
      List<Chunk> made = new ArrayList<>();
      List<Hash> partHashes = new ArrayList<>();
      Set<Hash> distinct = new HashSet<>();
      long claimBytes = 0;
      for (List<byte[]> claims : source.parts()) {
        Chunk part = outbox.pool.intern(Chunk.of(PartChunk.encode(claims)));
        made.add(part);
        partHashes.add(part.hash());
        claimBytes += distinct.add(part.hash()) ? PartChunk.size(claims) : 0;
      }
      PartChunk.checkEntrySize(claimBytes);
      Chunk code = Chunk.of(source.code());
      made.add(code);
      if (bytesOf(made) > Limits.MESSAGE_CHUNK_BYTES) {
        throw new MalformedException("an entry's chunks are more than one request can carry");
      }
      Label label =
          new Label(config.fingerprint(), routine, config.cohort(), hotness, outbox.publisherId);
      keep(Entry.of(label, code.hash(), partHashes), made);
    }
    List<Chunk> kept = chunks();
    return kept.isEmpty() ? null : new Encoded(entry(), kept);
  }

  /** Only the outbox calls this. */
  synchronized void end(State outcome, long savedEpoch) {
    state = outcome;
    epoch = savedEpoch;
    elapsedNs = Math.max(0, System.nanoTime() - dueNs);
    content = null;
    chunks = List.of();
    notifyAll();
  }

  private synchronized void keep(Entry encoded, List<Chunk> made) {
    entry = encoded;
    content = null;
    chunks = state == State.QUEUED ? made : List.of();
  }

  static long bytesOf(List<Chunk> chunks) {
    long size = 0;
    for (Chunk chunk : chunks) {
      size += chunk.bytes().length;
    }
    return size;
  }
}
