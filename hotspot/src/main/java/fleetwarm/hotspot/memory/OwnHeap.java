package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmFlags;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.function.Supplier;

/**
 * Asks the kernel how much of this JVM's heap is resident. What the JVM calls used would leave out
 * the pages that a collection has just emptied. Under systemd's filter, {@code mincore} would kill
 * the service.
 */
final class OwnHeap implements Supplier<MemoryBudget.Heap> {
  /** A heap is touched in long runs of pages, so these few tell of all. */
  private static final int SAMPLES = 512;

  private static final long FRESH_NS = 200_000_000;

  private final Runtime runtime = Runtime.getRuntime();

  /** ZGC's heap is a file in memory, which is charged as it grows. */
  private final boolean isAllCharged = VmFlags.isOn("UseZGC");

  private long resident;
  private long dueNs = System.nanoTime();

  @Override
  public synchronized MemoryBudget.Heap get() {
    long size = runtime.totalMemory();
    if (!isAllCharged && System.nanoTime() - dueNs >= 0) {
      resident = Math.max(sample(), size - runtime.freeMemory());
      dueNs = System.nanoTime() + FRESH_NS;
    }
    long touched = isAllCharged ? size : Math.min(size, resident);
    return new MemoryBudget.Heap(runtime.maxMemory(), size, touched);
  }

  /** It is 0 where the kernel does not tell. */
  private static long sample() {
    long heap = Raw.word(VmTables.offset("Universe::_collectedHeap"));
    long range = heap + VmTables.offset("CollectedHeap::_reserved");
    long start = Raw.word(range + VmTables.offset("MemRegion::_start"));
    long step = Raw.word(range + VmTables.offset("MemRegion::_word_size")) * Long.BYTES / SAMPLES;
    byte[] word = new byte[Long.BYTES];
    long bytes = 0;
    try (RandomAccessFile pages = new RandomAccessFile("/proc/self/pagemap", "r")) {
      for (int i = 0; i < SAMPLES; i++) {
        pages.seek((start + step * i + step / 2) / Native.PAGE * word.length);
        pages.readFully(word);
        bytes += word[word.length - 1] < 0 ? step : 0; // The top bit says that it is present.
      }
    } catch (IOException hiddenOrOutOfDescriptors) {
      return 0;
    }
    return bytes;
  }
}
