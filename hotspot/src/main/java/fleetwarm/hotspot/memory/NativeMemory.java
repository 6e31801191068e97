package fleetwarm.hotspot.memory;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import java.util.ArrayList;
import java.util.List;

/**
 * Memory from the C library, which counts against neither the heap nor the limit on direct buffers.
 * No collector frees it: blocks go back when they are freed, and tables then too if they are
 * unused.
 */
public final class NativeMemory implements Memory {
  /** Keeps all of a pack of 25,000 routines and 100 MB. Only what is filled takes memory. */
  public static final long BUDGET_BYTES = 192 << 20;

  private final List<NativeBlocks> made = new ArrayList<>();
  private final List<NativeInts.Remains> tables = new ArrayList<>();

  @Override
  public synchronized Blocks newBlocks() {
    NativeBlocks blocks = new NativeBlocks();
    made.add(blocks);
    return blocks;
  }

  /**
   * Frees all blocks so far. A thread that still uses one gets an exception. Tables have no lock,
   * so only those go that a collection has found unused.
   */
  public synchronized void freeBlocks() {
    while (!made.isEmpty()) {
      made.removeLast().freeAll();
    }
    for (int i = tables.size() - 1; i >= 0; i--) {
      if (tables.get(i).freeIfUnused()) {
        tables.remove(i);
      }
    }
  }

  @Override
  public synchronized Ints newInts() {
    NativeInts table = new NativeInts();
    tables.add(table.remains);
    return table;
  }
}
