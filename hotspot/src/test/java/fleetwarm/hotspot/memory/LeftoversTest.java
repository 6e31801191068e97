package fleetwarm.hotspot.memory;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Raw;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A page that has gone back to the system reads as zeros. */
class LeftoversTest {
  private static final int BLOCK_BYTES = 10_000;

  private final Leftovers leftovers = new Leftovers();
  private long[] blocks = {};

  @Test
  void giveBackIfQuick_manyFreeBlocks_leavesThemUntilItIsUrgent() {
    freeEverySecondOf(14_000);
    leftovers.giveBackIfQuick();
    assertThat(untouchedShare()).isGreaterThan(0.5);
    leftovers.giveBack();
    assertThat(untouchedShare()).isLessThan(0.5);
  }

  @Test
  void giveBackIfQuick_manyFreeBlocksThatAreSmall_trims() {
    long[] small = LongStream.generate(() -> Raw.allocate(300)).limit(30_000).toArray();
    freeEverySecondOf(1_000);
    for (int i = 0; i < small.length; i += 2) {
      Raw.UNSAFE.freeMemory(small[i]);
    }
    leftovers.giveBackIfQuick();
    assertThat(untouchedShare()).isLessThan(0.5);
    for (int i = 1; i < small.length; i += 2) {
      Raw.UNSAFE.freeMemory(small[i]);
    }
  }

  @Test
  void giveBackIfQuick_onceTooManyToCount_neverLooksAgain() {
    long[] small = LongStream.generate(() -> Raw.allocate(200)).limit(200_000).toArray();
    for (int first = 0; first < 2; first++) {
      for (int i = first; i < small.length; i += 2) {
        Raw.UNSAFE.freeMemory(small[i]);
      }
      leftovers.giveBackIfQuick();
    }
    freeEverySecondOf(1_000);
    leftovers.giveBackIfQuick();
    assertThat(untouchedShare()).isGreaterThan(0.5);
  }

  @AfterEach
  void freeTheRest() {
    for (int i = 1; i < blocks.length; i += 2) {
      Raw.UNSAFE.freeMemory(blocks[i]);
    }
  }

  /** The last block stays, so all pages remain mapped. */
  private void freeEverySecondOf(int count) {
    blocks = LongStream.generate(() -> Raw.allocate(BLOCK_BYTES)).limit(count).toArray();
    for (int i = 0; i < count; i += 2) {
      Raw.UNSAFE.setMemory(blocks[i], BLOCK_BYTES, (byte) 1);
      Raw.UNSAFE.freeMemory(blocks[i]);
    }
  }

  private double untouchedShare() {
    return IntStream.range(0, blocks.length / 2)
        .map(i -> Raw.u1(blocks[2 * i] + BLOCK_BYTES / 2) == 1 ? 1 : 0)
        .average()
        .orElseThrow();
  }
}
