package fleetwarm.hotspot.memory;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.hotspot.machine.Raw;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jdk.internal.misc.Unsafe;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that are laid one behind the other in chunks, each behind its size. A chunk goes back to
 * the system with its last block. A handle is the number of a chunk and an offset into it, so the
 * heap holds nothing for a block. Once there are more than a few, the full chunks move to a {@link
 * ScratchFile}.
 */
final class NativeBlocks implements Blocks {
  private static final Unsafe UNSAFE = Unsafe.getUnsafe();
  private static final int ALIGNMENT = Integer.BYTES;
  private static final int CHUNK_BYTES = ScratchFile.SLOT_BYTES;
  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(CHUNK_BYTES / ALIGNMENT);
  private static final int MAX_CHUNKS = 1 << (Integer.SIZE - OFFSET_BITS);

  /** So a small service never needs a disk. */
  private static final long KEPT_BYTES = 4 * CHUNK_BYTES;

  /** A read from the file takes the first at least, which mostly has a block with its size. */
  private static final int LEAST_READ_BYTES = 4 << 10;

  private static final int WINDOW_BYTES = 64 << 10;

  private static final class Chunk {
    final int number;
    final int bytes;

    /** 0 once it is in a slot of the file. */
    long address;

    int slot = ScratchFile.NO_SLOT;
    int usedBytes;
    int liveBytes;

    Chunk(int number, int bytes, long address) {
      this.number = number;
      this.bytes = bytes;
      this.address = address;
    }
  }

  /** The first place stays empty, so that no handle is {@link #NONE}. */
  private final List<@Nullable Chunk> chunks = new ArrayList<>();

  private final ScratchFile file;
  private @Nullable Chunk filling;
  private boolean ended;

  private boolean isLarge;
  private long residentBytes;

  // What was last read from the file: of which chunk, and from where to where in that.
  private long window;
  private @Nullable Chunk shown;
  private int shownFrom;
  private int shownTo;

  NativeBlocks(ScratchFile file) {
    this.file = file;
    chunks.add(null);
  }

  @Override
  public int put(ByteReader bytes) {
    int length = bytes.remaining();
    return put(bytes.buffer(), Unsafe.ARRAY_BYTE_BASE_OFFSET + bytes.skip(length), length);
  }

  @Override
  public int put(int[] values) {
    return put(values, Unsafe.ARRAY_INT_BASE_OFFSET, Integer.BYTES * values.length);
  }

  @Override
  public synchronized int size(int block) {
    return UNSAFE.getInt(null, reach(chunkOf(block), startOf(block), Integer.BYTES));
  }

  @Override
  public synchronized ByteReader read(int block, int offset, int length) {
    Chunk chunk = chunkOf(block);
    // In the file, the size of a large block would take a read of its own.
    int bound = chunk.address != 0 ? size(block) : chunk.usedBytes - startOf(block) - Integer.BYTES;
    Objects.checkFromIndexSize(offset, length, bound);
    byte[] bytes = new byte[length];
    copy(block, offset, bytes, Unsafe.ARRAY_BYTE_BASE_OFFSET, length);
    return new ByteReader(bytes);
  }

  @Override
  public synchronized int[] readInts(int block) {
    int[] values = new int[size(block) / Integer.BYTES];
    copy(block, 0, values, Unsafe.ARRAY_INT_BASE_OFFSET, Integer.BYTES * values.length);
    return values;
  }

  @Override
  public synchronized void free(int block) {
    Chunk chunk = chunkOf(block);
    chunk.liveBytes -= roomFor(size(block));
    if (chunk.liveBytes == 0) {
      chunks.set(chunk.number, null);
      filling = filling == chunk ? null : filling;
      release(chunk);
    }
  }

  @Override
  public synchronized int tidy(int block) {
    Chunk chunk = chunkOf(block);
    if (chunk == filling || chunk.liveBytes >= chunk.usedBytes / 4 * 3) {
      return block;
    }
    int moved = put(read(block));
    free(block);
    return moved;
  }

  /** For good: no handle may come to mean another block. */
  synchronized void freeAll() {
    ended = true;
    for (int number = 0; number < chunks.size(); number++) {
      Chunk chunk = chunks.set(number, null);
      if (chunk != null) {
        release(chunk);
      }
    }
    UNSAFE.freeMemory(window);
    window = 0;
  }

  synchronized long residentBytes() {
    return residentBytes;
  }

  private synchronized int put(Object base, long offset, int length) {
    if (ended) {
      throw new IllegalStateException("all blocks have been freed");
    }
    int room = roomFor(length);
    Chunk chunk = filling;
    if (chunk == null || chunk.usedBytes + room > CHUNK_BYTES) {
      chunk = newChunk(Math.max(room, CHUNK_BYTES));
      filling = chunk;
    }
    int at = chunk.usedBytes;
    chunk.usedBytes += room;
    chunk.liveBytes += room;
    UNSAFE.putInt(null, chunk.address + at, length);
    Raw.copy(base, offset, null, chunk.address + at + Integer.BYTES, length);
    return chunk.number << OFFSET_BITS | at / ALIGNMENT;
  }

  private Chunk newChunk(int bytes) {
    int number = chunks.lastIndexOf(null);
    if (number == 0) {
      number = chunks.size();
      if (number == MAX_CHUNKS) {
        throw new OutOfMemoryError("there are no handles left for blocks");
      }
      chunks.add(null);
    }
    isLarge |= residentBytes > KEPT_BYTES;
    for (int i = 0; isLarge && i < chunks.size(); i++) {
      Chunk full = chunks.get(i);
      if (full != null && full.address != 0 && full.bytes == CHUNK_BYTES && !moveToFile(full)) {
        break;
      }
    }
    Chunk chunk = new Chunk(number, bytes, Mapping.allocate(bytes));
    residentBytes += bytes;
    chunks.set(number, chunk);
    return chunk;
  }

  private boolean moveToFile(Chunk chunk) {
    int slot = file.write(chunk.address);
    if (slot != ScratchFile.NO_SLOT) {
      release(chunk);
      filling = null;
      chunk.address = 0;
      chunk.slot = slot;
    }
    return slot != ScratchFile.NO_SLOT;
  }

  private void release(Chunk chunk) {
    if (chunk.address == 0) {
      file.free(chunk.slot);
    } else {
      Mapping.free(chunk.address);
      residentBytes -= chunk.bytes;
    }
  }

  private void copy(int block, int offset, Object target, long to, int length) {
    Chunk chunk = chunkOf(block);
    int from = startOf(block) + Integer.BYTES + offset;
    for (int done = 0; done < length; done += WINDOW_BYTES) {
      int bytes = Math.min(length - done, WINDOW_BYTES);
      Raw.copy(null, reach(chunk, from + done, bytes), target, to + done, bytes);
    }
  }

  /**
   * Where so many bytes of a chunk are in memory, until the next call. They must fit the window.
   */
  private long reach(Chunk chunk, int from, int bytes) {
    if (chunk.address != 0) {
      return chunk.address + from;
    } else if (chunk != shown || from < shownFrom || from + bytes > shownTo) {
      window = window != 0 ? window : UNSAFE.allocateMemory(WINDOW_BYTES);
      shown = null;
      shownFrom = from;
      shownTo = Math.min(from + Math.max(bytes, LEAST_READ_BYTES), CHUNK_BYTES);
      file.read(chunk.slot, from, window, shownTo - from);
      shown = chunk;
    }
    return window + from - shownFrom;
  }

  private Chunk chunkOf(int block) {
    return Objects.requireNonNull(chunks.get(block >>> OFFSET_BITS), "the block has been freed");
  }

  /** In its chunk, where its size stands. */
  private static int startOf(int block) {
    return ALIGNMENT * (block & ((1 << OFFSET_BITS) - 1));
  }

  private static int roomFor(int length) {
    return Integer.BYTES + ((length + ALIGNMENT - 1) & -ALIGNMENT);
  }
}
