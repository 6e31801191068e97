package fleetwarm.hotspot.memory;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import java.util.ArrayList;
import java.util.List;

/**
 * Memory from the C library, which counts against neither the heap nor the limit on direct buffers.
 * No collector frees it: blocks go back when they are freed, and tables then too if they are
 * unused. Most blocks of a large pack lie on a disk, if there is one.
 */
public final class NativeMemory implements Memory {
  /** Keeps all of a pack of 25,000 routines and 100 MB. Only what is filled takes memory. */
  public static final long BUDGET_BYTES = 192 << 20;

  private final List<NativeBlocks> made = new ArrayList<>();
  private final List<NativeInts.Remains> tables = new ArrayList<>();

  private final ScratchFile file;
  private volatile boolean isCramped;
  private volatile long mostResidentBytes = Long.MAX_VALUE;

  public NativeMemory() {
    // The first is meant for a disk, and is no place that a service watches.
    this(List.of("/var/tmp", System.getProperty("java.io.tmpdir", "/tmp")));
  }

  NativeMemory(List<String> folders) {
    file = new ScratchFile(folders);
  }

  /** Decides how many bytes of entries are to be kept here from now on. */
  public long plan(MemoryBudget budget) {
    long allowed = Math.min(budget.allowance(MemoryBudget.Use.ENTRIES, 0), BUDGET_BYTES);
    boolean hasDisk = file.hasRoom();
    isCramped = !hasDisk && allowed < BUDGET_BYTES;
    mostResidentBytes = hasDisk ? 2 * allowed : Long.MAX_VALUE;
    return hasDisk ? BUDGET_BYTES : allowed;
  }

  /** The same for a seeder, which drops what it receives, and whose guard watches the rest. */
  public long planForSeeder() {
    mostResidentBytes = Long.MAX_VALUE;
    return BUDGET_BYTES;
  }

  /** Whether the plan's disk has failed, and its memory is used up in the disk's place. */
  @Override
  public boolean isFull() {
    boolean isFull = file.hasFailed() && residentBytes() > mostResidentBytes;
    if (isFull) {
      isCramped = true;
    }
    return isFull;
  }

  /** What entries should be cut down to once it {@link #isFull}. */
  public long bytesWithoutDisk() {
    return mostResidentBytes / 4;
  }

  /** Whether it has no disk, and too little memory for a large pack. */
  public boolean isCramped() {
    return isCramped;
  }

  /** What its blocks take that the kernel cannot take back. */
  public synchronized long residentBytes() {
    long bytes = 0;
    for (NativeBlocks blocks : made) {
      bytes += blocks.residentBytes();
    }
    return bytes;
  }

  @Override
  public synchronized Blocks newBlocks() {
    NativeBlocks blocks = new NativeBlocks(file);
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
