package fleetwarm.hotspot.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SeedingRoomTest {
  private final SeedingRoom room = new SeedingRoom(0);

  @Test
  void reserve_mayBeUsedForOneCompile() {
    assertThat(room.isUsedUp(60 << 20, /* isC2Waiting= */ false, 4_000_000_000L)).isFalse();
    assertThat(room.isUsedUp(60 << 20, /* isC2Waiting= */ true, 4_000_000_000L)).isTrue();
    assertThat(room.isUsedUp(60 << 20, /* isC2Waiting= */ false, 6_000_000_000L)).isTrue();
  }

  @Test
  void compile_runsOutOnlyNearTheLimit() {
    assertThat(runningOutAt(70, 65, 60, 55, 50, 45, 40, 35)).containsExactly(35);
  }

  @Test
  void heapThatFillsQuickly_isSeenSooner_butNotAboveTheReserve() {
    assertThat(runningOutAt(400, 200, 120, 90)).containsExactly(90);
  }

  @Test
  void fullContainer_letsSmallCompilesRun() {
    assertThat(runningOutAt(15, 13, 15, 12, 14, 10)).containsExactly(10);
  }

  @Test
  void noLimit_neverRunsOut() {
    assertThat(room.isRunningOut(MemoryLimit.NONE)).isFalse();
    assertThat(room.isRunningOut(MemoryLimit.NONE)).isFalse();
  }

  private List<Integer> runningOutAt(Integer... mebibytes) {
    return Arrays.stream(mebibytes).filter(left -> room.isRunningOut((long) left << 20)).toList();
  }
}
