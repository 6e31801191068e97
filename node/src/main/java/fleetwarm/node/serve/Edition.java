package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.Need;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.SealedSegment;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentWriter.Effort;
import fleetwarm.protocol.Variants;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One chain of segments, compressed and sealed once for all its readers. It starts either with a
 * pack, or in the middle of the log for followers who come from another node. It goes on with every
 * later entry, a slice at a time. Any thread may read it meanwhile.
 */
final class Edition {
  private static final int HEAP_BYTES_PER_FRAME = 160;

  /** A follower reads what the sockets' buffers hold before it asks for more. */
  static final long RETURN_MS = 60_000;

  /** What a slice has achieved. */
  enum Progress {
    DONE,
    MORE,
    /** The disk has no room, or the edition is closed. */
    STUCK
  }

  /**
   * The chain at one instant.
   *
   * @param covered the last record of the log that it accounts for
   * @param position the bookmark of a follower that has read all of it; empty between slices
   */
  record State(int segments, long bytes, long covered, byte[] position, long atMs) {
    boolean isWhole() {
      return position.length > 0;
    }
  }

  /** Entries to write, after which the edition accounts for all of the view. */
  private record Errand(Names names, View view) {}

  /** The record after which it starts; 0 if it starts with a pack. */
  final long from;

  final boolean hasPack;
  final BuildId build;

  private final ServingContext context;
  private final ChainWriter writer;
  private final Map<Long, Integer> lengthAtChain = new ConcurrentHashMap<>();
  private final AtomicInteger downloads = new AtomicInteger();
  private volatile long awaitedUntilMs = Long.MIN_VALUE;

  /** A stored pack's file and then one for the rest, or either alone. */
  private final List<SegmentFile> files = new CopyOnWriteArrayList<>();

  private volatile @Nullable StoredPack stored;
  private @Nullable SegmentFile growing;
  private @Nullable Path draft;
  private @Nullable Errand errand;
  private int segments;
  private long bytes;
  private volatile boolean closed;
  private volatile State state;

  /** The part of the log of which it leaves out no variant. It only ever grows. */
  private volatile Need whole;

  /** One that starts with a pack, which is to be planned for the view. */
  Edition(ServingContext context, BuildId build, View view) {
    this(context, build, 0, true, Need.allAfter(view.end()));
  }

  /** One that holds a part of the log. */
  Edition(ServingContext context, BuildId build, Need need) {
    this(context, build, need.after(), false, need);
  }

  private Edition(ServingContext context, BuildId build, long from, boolean hasPack, Need whole) {
    this.hasPack = hasPack;
    this.whole = whole;
    this.context = context;
    this.build = build;
    this.from = from;
    writer = new ChainWriter(context, build);
    state = new State(0, 0, from, Cursor.START.position(), context.nowMs());
  }

  /** Makes it one for followers who have these variants already. Call it first. */
  synchronized Edition without(Variants had) {
    writer.leaveOut(had);
    return this;
  }

  Variants leftOut() {
    return writer.leftOut();
  }

  /**
   * The plan must have been made after the view was taken. A pack that is to be {@linkplain #store
   * stored} needs a draft.
   */
  synchronized void beginPack(PackPlan plan, View view, @Nullable Path itsDraft) {
    draft = leftOut().isEmpty() ? itsDraft : null;
    long rest = plan.hasEveryRoutine() ? view.end() : 0;
    whole = Need.allAfter(plan.hasEveryEntry() ? 0 : rest);
    errand =
        new Errand(
            new Names(plan.names(), context.shelf(), build, Need.allAfter(rest), view.end()), view);
  }

  /**
   * Begins with a stored pack, after which the rest of the view is to be written. Returns its
   * label; or null, and closes the edition, if the pack is of no use.
   */
  @Nullable PackLabel beginWith(StoredPack pack, View view) {
    Spool spool = context.room().spool;
    SegmentFile file = null;
    try {
      FileChannel channel = spool.open(pack.path);
      file = new SegmentFile(spool, channel, this::dropDamaged);
      PackFooter footer = PackFooter.read(channel, spool);
      PackLabel label = footer.label();
      if (label.build().id().equals(build)
          && label.fits(view, context.sealer())
          && label.isRecent(context.shelf())) {
        file.load(footer.frames());
        pack.label = label;
        adopt(pack, file, footer, view);
        return label;
      }
      spool.packs.remove(pack);
    } catch (Spool.OutOfFiles later) {
      // A later turn finds a file.
    } catch (NoSuchFileException deleted) {
      spool.packs.remove(pack);
    } catch (IOException | MalformedException e) {
      context.log().warn("the stored pack {} is made anew: {}", pack.path, e.getMessage());
      spool.packs.remove(pack);
    }
    if (file != null) {
      file.release();
    }
    close();
    return null;
  }

  private synchronized void adopt(StoredPack pack, SegmentFile file, PackFooter footer, View view) {
    if (closed) {
      file.release();
      return;
    }
    stored = pack;
    files.add(file);
    for (PackFooter.Frame frame : footer.frames()) {
      count(frame.chain(), frame.bytes());
      writer.continueAfter(frame.chain());
    }
    long covered = footer.label().covered();
    whole = Need.allAfter(footer.label().wholeAfter());
    state = new State(segments, bytes, covered, Cursor.START.position(), context.nowMs());
    Names rest = new Names(List.of(), context.shelf(), build, Need.allAfter(covered), view.end());
    errand = new Errand(rest, view);
  }

  /** Stores a pack that has just been written whole, if it has a draft. */
  synchronized void store(
      Holding madeOf, String cohort, long digest, long costMs, boolean wasHurried) {
    SegmentFile file = growing;
    Path path = draft;
    draft = null;
    if (closed || file == null || path == null) {
      return;
    }
    growing = null;
    Hash keyId = SealedSegment.keyId(context.sealer(), build.fingerprint());
    PackLabel label =
        new PackLabel(
            madeOf,
            cohort,
            keyId,
            state.covered(),
            state.position(),
            whole.after(),
            digest,
            costMs,
            wasHurried);
    try {
      stored = file.store(path, label);
    } catch (IOException e) {
      context.log().warn("cannot store a pack: {}", e.toString());
    }
  }

  boolean isStored() {
    return stored != null;
  }

  /** Writes a slice of what is lacking of the view. A hurried one is not compressed. */
  synchronized Progress extendTo(View view, boolean isHurried) {
    if (errand == null && view.end() >= state.covered()) {
      Need rest = new Need(state.covered(), whole.gaps());
      Names names = new Names(List.of(), context.shelf(), build, rest, view.end());
      errand = new Errand(names, view);
    }
    Progress progress = advance(/* isPack= */ false, isHurried);
    return progress == Progress.DONE && state.covered() < view.end() ? Progress.MORE : progress;
  }

  /** Writes a slice of what has been begun. */
  synchronized Progress advance(boolean isPack, boolean isHurried) {
    if (closed || errand == null) {
      return closed ? Progress.STUCK : Progress.DONE;
    }
    Names names = errand.names();
    View view = errand.view();
    // A feed has few readers, and each edition compresses it again.
    Effort effort = isHurried ? Effort.NONE : isPack ? Effort.FULL : Effort.QUICK;
    if (names.hasNext()
        && !(context.hasRoom(build, isPack) && append(writer.write(names, effort)))) {
      return Progress.STUCK;
    }
    if (names.hasNext()) {
      state = new State(segments, bytes, state.covered(), Cursor.START.position(), context.nowMs());
      return Progress.MORE;
    }
    state = new State(segments, bytes, view.end(), view.position(), context.nowMs());
    errand = null;
    return Progress.DONE;
  }

  /** A failed write costs the edition and not the node: all of it can be made again. */
  private boolean append(List<Segment> slice) {
    try {
      for (Segment segment : slice) {
        SealedSegment sealed = new SealedSegment(context.sealer(), segment);
        openFile().append(sealed);
        count(sealed.chain(), sealed.bytes());
      }
      return true;
    } catch (IOException e) {
      fail(e);
      return false;
    }
  }

  private void count(long chain, int itsBytes) {
    lengthAtChain.put(chain, ++segments);
    bytes += itsBytes;
  }

  /** An edition with no segment needs no file. */
  private SegmentFile openFile() throws IOException {
    if (growing == null) {
      growing = new SegmentFile(context.room().spool, draft, this::dropDamaged);
      files.add(growing);
    }
    return growing;
  }

  private void fail(IOException cause) {
    context.log().warn("cannot write a pack: {}", cause.toString());
    boolean isOfTheDisk = !(cause instanceof Spool.OutOfFiles);
    if (isOfTheDisk && draft != null) {
      context.room().spool.packs.noteUnusable();
    } else if (isOfTheDisk) {
      context.room().spool.noteFailure();
    }
    close();
  }

  private void dropDamaged() {
    context.log().warn("a pack's file is damaged, so check this disk; the pack is made anew");
    StoredPack pack = stored;
    if (pack != null) {
      context.room().spool.packs.remove(pack);
    }
    close();
  }

  State state() {
    return state;
  }

  /** Whether it has every variant that is needed. A pack has only the best of the older ones. */
  boolean meets(Need need) {
    return whole.includes(need);
  }

  boolean knows(long chain) {
    return lengthAtChain.containsKey(chain);
  }

  /** How many of the state's segments a follower has read; none, if its chain is another's. */
  int read(long chain, State at) {
    return Math.min(lengthAtChain.getOrDefault(chain, 0), at.segments());
  }

  /** At least one segment of a state; null if the edition is closed. */
  @Nullable Stretch hold(int first, int end) {
    Stretch held = holdInFiles(first, end);
    if (held == null || held.length() < context.room().budgets.sliceBytes()) {
      return held;
    }
    downloads.incrementAndGet();
    noteDownload();
    return held.onRelease(
        () -> {
          noteDownload();
          downloads.decrementAndGet();
        });
  }

  private @Nullable Stretch holdInFiles(int first, int end) {
    Stretch held = null;
    int before = 0;
    for (SegmentFile file : files) {
      int count = file.segments();
      if (first < before + count && end > before) {
        Stretch more = file.hold(Math.max(first - before, 0), Math.min(end - before, count));
        if (more == null) {
          break;
        }
        held = held == null ? more : held.followedBy(more);
      }
      before += count;
    }
    if (held != null && held.nonces().size() < end - first) {
      held.release().run();
      return null;
    }
    return held;
  }

  private void noteDownload() {
    awaitedUntilMs = context.nowMs() + RETURN_MS;
    StoredPack pack = stored;
    if (pack != null) {
      pack.noteDownload();
    }
  }

  /** Whether a follower is reading much of it, or may be back for the rest. */
  boolean isDownloaded() {
    return downloads.get() > 0 || context.nowMs() < awaitedUntilMs;
  }

  /** Its size for one reader. */
  long bytes() {
    return state.bytes();
  }

  /** An estimate of the heap that its list of segments holds. */
  long heapBytes() {
    return (long) HEAP_BYTES_PER_FRAME * state.segments() + (long) Long.BYTES * leftOut().size();
  }

  boolean isClosed() {
    return closed;
  }

  /** Downloads that have begun go on. */
  synchronized void close() {
    if (!closed) {
      closed = true;
      errand = null;
      writer.close();
      files.forEach(SegmentFile::release);
    }
  }
}
