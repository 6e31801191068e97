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
 * heap holds nothing for a block.
 */
final class NativeBlocks implements Blocks {
  private static final Unsafe UNSAFE = Unsafe.getUnsafe();
  private static final int ALIGNMENT = Integer.BYTES;
  private static final int OFFSET_BITS = 18;
  private static final int CHUNK_BYTES = ALIGNMENT << OFFSET_BITS;
  private static final int MAX_CHUNKS = 1 << (Integer.SIZE - OFFSET_BITS);

  private static final class Chunk {
    final int number;
    final long address;
    int usedBytes;
    int liveBytes;

    Chunk(int number, int bytes) {
      this.number = number;
      this.address = Mapping.allocate(bytes);
    }
  }

  /** The first place stays empty, so that no handle is {@link #NONE}. */
  private final List<@Nullable Chunk> chunks = new ArrayList<>();

  private @Nullable Chunk filling;
  private boolean ended;

  NativeBlocks() {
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
    return sizeAt(addressOf(block));
  }

  @Override
  public synchronized ByteReader read(int block, int offset, int length) {
    long address = addressOf(block);
    byte[] bytes = new byte[length];
    long from = address + Objects.checkFromIndexSize(offset, length, sizeAt(address));
    Raw.copy(null, from, bytes, Unsafe.ARRAY_BYTE_BASE_OFFSET, length);
    return new ByteReader(bytes);
  }

  @Override
  public synchronized int[] readInts(int block) {
    long address = addressOf(block);
    int[] values = new int[sizeAt(address) / Integer.BYTES];
    long bytes = (long) Integer.BYTES * values.length;
    Raw.copy(null, address, values, Unsafe.ARRAY_INT_BASE_OFFSET, bytes);
    return values;
  }

  @Override
  public synchronized void free(int block) {
    Chunk chunk = chunkOf(block);
    chunk.liveBytes -= roomFor(size(block));
    if (chunk.liveBytes == 0) {
      chunks.set(chunk.number, null);
      filling = filling == chunk ? null : filling;
      Mapping.free(chunk.address);
    }
  }

  @Override
  public synchronized int tidy(int block) {
    Chunk chunk = chunkOf(block);
    if (chunk == filling || chunk.liveBytes >= chunk.usedBytes / 4 * 3) {
      return block;
    }
    int moved = put(null, addressOf(block), size(block));
    free(block);
    return moved;
  }

  /** For good: no handle may come to mean another block. */
  synchronized void freeAll() {
    ended = true;
    for (int number = 0; number < chunks.size(); number++) {
      Chunk chunk = chunks.set(number, null);
      if (chunk != null) {
        Mapping.free(chunk.address);
      }
    }
  }

  private synchronized int put(@Nullable Object base, long offset, int length) {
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
    Chunk chunk = new Chunk(number, bytes);
    chunks.set(number, chunk);
    return chunk;
  }

  private Chunk chunkOf(int block) {
    return Objects.requireNonNull(chunks.get(block >>> OFFSET_BITS), "the block has been freed");
  }

  /** Of its content. */
  private long addressOf(int block) {
    long offset = (long) ALIGNMENT * (block & ((1 << OFFSET_BITS) - 1));
    return chunkOf(block).address + offset + Integer.BYTES;
  }

  private static int sizeAt(long address) {
    return UNSAFE.getInt(null, address - Integer.BYTES);
  }

  private static int roomFor(int length) {
    return Integer.BYTES + ((length + ALIGNMENT - 1) & -ALIGNMENT);
  }
}
