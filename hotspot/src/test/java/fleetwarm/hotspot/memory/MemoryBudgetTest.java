package fleetwarm.hotspot.memory;

import static fleetwarm.hotspot.memory.MemoryBudget.Use.SEEDING;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  @Test
  void allowance_roomThatAnUntouchedHeapMayTake_staysUnderATenth() {
    assertThat(budget(1_024, 800, 768, 20).allowance(SEEDING, 10 * MIB))
        .isBetween(1_024 * MIB / 20, 1_024 * MIB / 10);
  }

  @Test
  void allowance_roomBesideAFullHeap_isGiven() {
    assertThat(budget(1_024, 800, 256, 20).allowance(SEEDING, 10 * MIB))
        .isBetween(1_024 * MIB / 10, (800 - 236) * MIB);
  }

  @Test
  void allowance_heapWhoseSizeWillFillTheLimit_leavesASeederNothing() {
    MemoryBudget budget =
        new MemoryBudget(
            () -> new MemoryLimit.Reading(480 * MIB, 420 * MIB),
            () -> new MemoryBudget.Heap(400 * MIB, 400 * MIB, 10 * MIB),
            () -> 0);

    assertThat(budget.allowance(SEEDING, MIB)).isLessThan(MIB);
  }

  @Test
  void allowance_directBuffersThatWillFillTheLimit_leavesASeederNothing() {
    MemoryBudget budget =
        new MemoryBudget(
            () -> new MemoryLimit.Reading(718 * MIB, 380 * MIB),
            () -> new MemoryBudget.Heap(256 * MIB, 100 * MIB, 100 * MIB),
            () -> 320 * MIB);

    assertThat(budget.allowance(SEEDING, MIB)).isLessThan(MIB);
  }

  @Test
  void allowance_noLimit_hasNoEnd() {
    MemoryLimit.Reading none = new MemoryLimit.Reading(MemoryLimit.NONE, MemoryLimit.NONE);
    MemoryBudget budget =
        new MemoryBudget(() -> none, () -> new MemoryBudget.Heap(MIB, 0, 0), () -> 0);

    assertThat(budget.allowance(SEEDING, 500 * MIB)).isGreaterThan(1L << 50);
    assertThat(MemoryBudget.pauseNs(budget.room())).isGreaterThan(1L << 50);
  }

  @Test
  void allowance_ofAnInstanceWithoutADisk_staysUnderATenthInAll() {
    MemoryBudget full = budget(512, 0, 384, 0);

    assertThat(
            full.allowance(MemoryBudget.Use.EARLY_CODE, 0)
                + 2 * full.allowance(MemoryBudget.Use.ENTRIES, 0))
        .isLessThan(512 * MIB / 10);
  }

  private static MemoryBudget budget(long limit, long room, long heap, long touched) {
    return new MemoryBudget(
        () -> new MemoryLimit.Reading(limit * MIB, room * MIB),
        () -> new MemoryBudget.Heap(heap * MIB, touched * MIB, touched * MIB),
        () -> 0);
  }
}
