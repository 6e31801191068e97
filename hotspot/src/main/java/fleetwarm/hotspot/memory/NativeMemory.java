package fleetwarm.hotspot.memory;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import java.util.ArrayList;
import java.util.List;

/**
 * Memory from the C library, which counts against neither the heap nor the limit on direct buffers.
 * No collector frees it: blocks go back when they are freed, and tables when the process ends.
 */
public final class NativeMemory implements Memory {
  /** Keeps all of a pack of 25,000 routines and 100 MB. Only what is filled takes memory. */
  public static final long BUDGET_BYTES = 192 << 20;

  private final List<NativeBlocks> made = new ArrayList<>();

  @Override
  public synchronized Blocks newBlocks() {
    NativeBlocks blocks = new NativeBlocks();
    made.add(blocks);
    return blocks;
  }

  /** Frees all blocks so far. A thread that still uses one gets an exception. */
  public synchronized void freeBlocks() {
    while (!made.isEmpty()) {
      made.removeLast().freeAll();
    }
  }

  @Override
  public Ints newInts() {
    return new NativeInts();
  }
}
