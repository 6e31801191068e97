package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentWriter;
import fleetwarm.protocol.SegmentWriter.Effort;
import fleetwarm.protocol.Variants;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored entries into the segments of one chain, a slice at a time. Slices end by size and
 * not by time, so nodes that hold the same entries cut the same segments.
 */
final class ChainWriter {
  /**
   * How much one entry may add to the tables if its claims are past the limit, as those that
   * earlier releases have saved may be. An entry within the limit is never left out.
   */
  private static final long ENTRY_TABLE_BYTES = 48 << 20;

  /** A slice ends once it has added so much, as {@link Tables} counts only between slices. */
  private static final long SLICE_TABLE_BYTES = 4 << 20;

  private final ServingContext context;
  private final BuildId build;
  private volatile Variants leftOut = Variants.NONE;
  private long chain;
  private long sliceBytes;
  private @Nullable Entry lastWithinTheLimit;

  ChainWriter(ServingContext context, BuildId build) {
    this.context = context;
    this.build = build;
  }

  /** Has it go on after a segment that it has not written. */
  void continueAfter(long itsChain) {
    chain = itsChain;
  }

  /**
   * Call it first. No other chain has the same values, so no other follower takes it for its own.
   */
  void leaveOut(Variants had) {
    leftOut = had;
    chain = had.chain();
  }

  Variants leftOut() {
    return leftOut;
  }

  /** Takes the next slice of the names. */
  List<Segment> write(Iterator<Hash> names, Effort effort) {
    Budgets budgets = context.room().budgets;
    SegmentWriter kept = context.room().tables.lend(this);
    SegmentWriter writer = kept != null ? kept : SegmentWriter.after(build.fingerprint(), chain);
    writer.compressWith(effort);
    sliceBytes = 0;
    long mostHeld = Math.min(budgets.tableBytes(), writer.heapBytes() + SLICE_TABLE_BYTES);
    do {
      Entry entry = context.shelf().entry(build, names.next());
      sliceBytes += entry == null ? Hash.BYTES : entry.encoded().length;
      if (entry != null && !Note.holdsProfiles(entry) && !isLeftOut(entry)) {
        add(entry, writer);
      }
    } while (names.hasNext() && sliceBytes < budgets.sliceBytes() && writer.heapBytes() < mostHeld);
    List<Segment> segments = writer.flush();
    segments.forEach(segment -> chain = segment.chain());
    context.room().tables.keep(this, writer);
    return segments;
  }

  private boolean isLeftOut(Entry entry) {
    return !leftOut.isEmpty() && leftOut.contains(entry.variant());
  }

  private void add(Entry entry, SegmentWriter writer) {
    long mostRead = sliceBytes + Limits.MESSAGE_CHUNK_BYTES;
    long mostHeld = writer.heapBytes() + ENTRY_TABLE_BYTES;
    try {
      writer.add(
          entry,
          hash -> {
            if (sliceBytes > mostRead || (writer.heapBytes() > mostHeld && isPastTheLimit(entry))) {
              throw new MalformedException("its claims are past the limits");
            }
            return chunk(hash);
          });
    } catch (MalformedException unusable) {
      // The disk drops a retired build before the shelf hears of it.
      if (context.shelf().entryBytes(build, entry.name()) != null) {
        context.log().warn("left {} out of a pack: {}", entry.name(), unusable.getMessage());
      }
    }
  }

  private boolean isPastTheLimit(Entry entry) {
    if (!entry.equals(lastWithinTheLimit)) {
      long size = 0;
      for (Hash part : new HashSet<>(entry.parts())) {
        byte[] chunk = context.shelf().chunk(build, part);
        size += chunk == null ? 0 : PartChunk.size(PartChunk.decode(chunk));
        if (size > Limits.ENTRY_CLAIM_BYTES) {
          return true;
        }
      }
      lastWithinTheLimit = entry;
    }
    return false;
  }

  private byte[] chunk(Hash hash) {
    byte[] chunk = context.shelf().chunk(build, hash);
    if (chunk == null) {
      throw new MalformedException("the chunk " + hash + " is gone");
    }
    sliceBytes += chunk.length;
    return chunk;
  }

  void close() {
    context.room().tables.forget(this);
  }
}
