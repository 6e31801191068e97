package fleetwarm.hotspot.memory;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The one owner of the memory that the agent takes beside its service, in every role and until the
 * process ends. Any thread may ask it. See journal/one-owner-for-memory.md.
 *
 * <p>Memory is of two kinds. What can be given back at once, such as a compile's, goes by the
 * {@link #room} of the moment. What stays, such as code and profiles, cannot: the service may yet
 * fill its heap. So that must fit beside the whole heap, or else within the tenth of the limit that
 * a service is taken to leave spare.
 */
public final class MemoryBudget {
  /** What stays, and into how many parts the limit is cut to give it one. */
  public enum Use {
    /** An instance's code for methods that plain {@code java} would still interpret. */
    EARLY_CODE(25),
    /** Entries that no disk takes. Their claims may have as much again. */
    ENTRIES(40),
    /** The profiles and code that a seeder has beyond plain {@code java}'s. */
    SEEDING(12);

    private final int parts;

    Use(int parts) {
      this.parts = parts;
    }
  }

  /** What a service is taken to need yet outside its heap, for classes, code and compiles. */
  private static final long GROWTH_BYTES = 192 << 20;

  /** For the largest of C2's compiles, which a seeder puts off. */
  private static final long COMPILE_BYTES = 64 << 20;

  /** With less room, all that can be given back is. */
  private static final long TIGHT_BYTES = 48 << 20;

  /** No service is taken to fill memory faster than a byte in so many nanoseconds. */
  private static final double NS_PER_BYTE = 0.5;

  private static final long LEAST_PAUSE_NS = 20_000_000;

  /** The heap's limit, its size, and the part of that which is resident, in bytes. */
  record Heap(long most, long size, long touched) {}

  private final Supplier<MemoryLimit.Reading> limit;
  private final Supplier<Heap> heap;
  private final LongSupplier buffers;

  public MemoryBudget() {
    this(new MemoryLimit(), new OwnHeap(), new DirectBuffers());
  }

  MemoryBudget(Supplier<MemoryLimit.Reading> limit, Supplier<Heap> heap, LongSupplier buffers) {
    this.buffers = buffers;
    this.limit = limit;
    this.heap = heap;
  }

  /** The bytes that are left now. Reading them takes some small files. */
  public long room() {
    return limit.get().room();
  }

  /** What is left of that room once the heap has been touched up to its present size. */
  public long besideHeap(long room) {
    Heap own = heap.get();
    return room - (own.size - own.touched);
  }

  /** Whether a large compile may not fit into that room. */
  public static boolean isTight(long room) {
    return room < TIGHT_BYTES;
  }

  /** For how long that room is sure not to get tight. */
  public static long pauseNs(long room) {
    return Math.max(LEAST_PAUSE_NS, (long) (NS_PER_BYTE * (double) (room - TIGHT_BYTES)));
  }

  /** How many bytes that use may have in all, if it has so many now. */
  public long allowance(Use use, long takenBytes) {
    MemoryLimit.Reading now = limit.get();
    Heap own = heap.get();
    long sure = now.room() - (own.most - own.touched) - GROWTH_BYTES;
    long share = now.limit() / use.parts;
    if (use == Use.SEEDING) {
      // A heap is touched up to its size sooner or later, even if that leaves less than a tenth.
      // So are direct buffers whose size is given.
      long unfilled = buffers.getAsLong();
      sure -= unfilled;
      share = Math.min(share, takenBytes + besideHeap(now.room()) - unfilled - COMPILE_BYTES);
    }
    return Math.max(share, takenBytes + sure / 2);
  }
}
