package fleetwarm.hotspot.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.HeapMemory;
import fleetwarm.codec.Ints;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class NativeMemoryTest {
  private final Random random = new Random(1);
  private final Blocks blocks = new NativeMemory().newBlocks();

  private record Kept(int block, byte[] bytes) {}

  @Test
  void blocks_putFreedAndTidiedAtRandom_keepTheirBytes() {
    List<Kept> kept = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      if (kept.isEmpty() || random.nextBoolean()) {
        byte[] bytes = new byte[random.nextInt(1 << random.nextInt(22))];
        random.nextBytes(bytes);
        kept.add(new Kept(blocks.put(new ByteReader(bytes)), bytes));
        continue;
      }
      Kept one = kept.remove(random.nextInt(kept.size()));
      assertThat(one.block).isNotEqualTo(Blocks.NONE);
      assertThat(blocks.read(one.block).hasSameRest(new ByteReader(one.bytes))).isTrue();
      if (random.nextInt(3) == 0) {
        kept.add(new Kept(blocks.tidy(one.block), one.bytes));
      } else {
        blocks.free(one.block);
      }
    }
    kept.forEach(one -> blocks.free(one.block));
  }

  @Test
  void blocks_ofIntsAndSlices_areReadBackAndNoFurther() {
    int bytes = blocks.put(new ByteReader(new byte[] {1, 2, 3, 4, 5}, 1, 3));
    int ints = blocks.put(new int[] {-1, 7});

    assertThat(blocks.read(bytes, 1, 2).raw(2)).containsExactly(3, 4);
    assertThat(blocks.readInts(ints)).containsExactly(-1, 7);
    assertThat(blocks.readInts(blocks.put(new int[0]))).isEmpty();
    assertThatThrownBy(() -> blocks.read(bytes, 2, 2))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void blocks_mostlyFreedAndThenTidied_leaveResidentMemory() throws IOException {
    Blocks blocks = new NativeMemory(List.of()).newBlocks();
    byte[] bytes = new byte[4_000];
    int[] all = new int[25_000];
    for (int i = 0; i < all.length; i++) {
      all[i] = blocks.put(new ByteReader(bytes));
    }
    long fullKb = residentKb();

    for (int i = 0; i < all.length; i++) {
      if (i % 50 != 0) {
        blocks.free(all[i]);
      }
    }
    for (int i = 0; i < all.length; i += 50) {
      blocks.tidy(all[i]);
    }

    assertThat(fullKb - residentKb()).as("of 100,000 kB").isGreaterThan(70_000);
  }

  @Test
  void blocks_ofALargePack_lieInAFileWithoutAName(@TempDir(factory = OnDisk.class) Path folder)
      throws Exception {
    NativeMemory memory = new NativeMemory(List.of("/nowhere", "/dev/shm", folder.toString()));
    Blocks own = memory.newBlocks();
    int[] all = new int[25_000];
    for (int i = 0; i < all.length; i++) {
      all[i] = own.put(new Random(i).ints(1_000).toArray());
    }

    // A write that a busy disk has made wait is made up for with a later chunk.
    for (int left = 600; memory.residentBytes() >= 2 << 20 && left > 0; left--) {
      Thread.sleep(100);
      own.free(own.put(new int[ScratchFile.SLOT_BYTES / Integer.BYTES - 1]));
    }
    assertThat(memory.residentBytes()).as("of 100 MB").isLessThan(2 << 20);
    assertThat(folder).isEmptyDirectory();
    assertThat(openFilesIn(folder)).as("with its keeper as a thread").isEqualTo(2);
    for (int i = all.length - 1; i >= 0; i--) {
      assertThat(own.readInts(all[i])).isEqualTo(new Random(i).ints(1_000).toArray());
      own.free(all[i]);
    }
    for (int left = 6_000; openFilesIn(folder) > 0 && left > 0; left--) {
      Thread.sleep(10);
    }
    assertThat(openFilesIn(folder)).isZero();
  }

  /** The system's temporary folder may be in memory. */
  static final class OnDisk implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("target").toRealPath(), "scratch");
    }
  }

  private static long openFilesIn(Path folder) throws IOException {
    long count = 0;
    for (File descriptor : Objects.requireNonNull(new File("/proc/self/fd").listFiles())) {
      try {
        count += Files.readSymbolicLink(descriptor.toPath()).startsWith(folder) ? 1 : 0;
      } catch (NoSuchFileException closedMeanwhile) {
        // As the one that listed them is.
      }
    }
    return count;
  }

  @Test
  void ints_writtenAtRandom_agreeWithThoseOnTheHeap() {
    Ints own = new NativeMemory().newInts();
    Ints plain = new HeapMemory().newInts();
    for (int step = 0; step < 200; step++) {
      int index = random.nextInt(100_000);
      int[] values = random.ints(random.nextInt(1 << random.nextInt(15))).toArray();
      for (Ints ints : List.of(own, plain)) {
        ints.setAll(index, values);
        ints.set(index / 2, step);
      }
    }

    for (int index = 0; index < 150_000; index++) {
      assertThat(own.get(index)).isEqualTo(plain.get(index));
    }
  }

  @Test
  void freeBlocks_tablesOfEarlierStarts_giveTheirMemoryBack() throws IOException {
    NativeMemory memory = new NativeMemory();
    Ints inUse = memory.newInts();
    inUse.set(0, 7);
    long leastKb = Long.MAX_VALUE;

    for (int start = 0; start < 30; start++) {
      memory.newInts().set(5_000_000, start);
      System.gc();
      memory.freeBlocks();
      leastKb = Math.min(leastKb, residentKb()); // The first collections shrink the heap.
    }

    assertThat(residentKb() - leastKb).as("of 600,000 kB").isLessThan(200_000);
    assertThat(inUse.get(0)).isEqualTo(7);
  }

  private static long residentKb() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
