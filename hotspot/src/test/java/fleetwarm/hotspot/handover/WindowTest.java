package fleetwarm.hotspot.handover;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.heat.Sample;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowTest {
  private final Window window = new Window();
  private final FakeHoldings holdings = new FakeHoldings();

  @Test
  void dominantCode_isSuspect_whateverItsSeedersShare() {
    add(25, 1, 1);
    add(15, 1, 2);
    add(60, 1);

    assertThat(window.suspects(holdings, List.of())).containsExactly(1);
  }

  @Test
  void notableCode_isSuspect_onlyIfItsSeederSpentFarLessThere() {
    holdings.seedersShares.putAll(Map.of(1, 30, 2, 50, 3, 0));
    add(100, 1, 1);
    add(100, 1, 2);
    add(30, 1, 3);
    add(770, 1);

    assertThat(window.suspects(holdings, List.of())).containsExactly(1);
  }

  @Test
  void localCallerOfASuspect_isOneToo() {
    holdings.seedersShares.putAll(Map.of(1, 0, 3, 100));
    add(100, 2, 1, 2);
    add(100, 2, 3, 4);
    add(800, 1);

    assertThat(window.suspects(holdings, List.of())).containsExactly(1, 2);
  }

  @Test
  void excessiveCode_isSuspect_withItsMainLocalCaller() {
    holdings.seedersShares.put(1, 0);
    add(6, 2, 1, 2);
    add(2, 2, 1, 3);
    add(992, 1);

    assertThat(window.suspects(holdings, List.of(1))).containsExactly(1, 2);
  }

  @Test
  void fewSamples_proveNothing() {
    add(5, 1, 1);

    assertThat(window.suspects(holdings, List.of())).isEmpty();
  }

  @Test
  void group_hasTheCalleesThatCouldBeInlined_andNoCaller() {
    add(1, 3, 1, 2, 3, 4);
    add(1, 1, 5, 3);
    add(1, 2, 6, 7);

    assertThat(window.withCallees(3)).containsExactly(3, 2, 1);
  }

  @Test
  void smallShare_isNoticed_withTheLargeCalleesThatRunOnlyForIt() {
    add(14, 1, 2, 1);
    add(10, 1, 3, 1);
    add(10, 1, 3, 4);
    add(7, 1, 4);
    add(959, 1);

    assertThat(window.noticed()).containsExactly(List.of(3), List.of(2), List.of(1, 2));
  }

  @Test
  void codeInTwoFrames_isARecursion() {
    add(1, 1, 1, 2, 3, 2);

    assertThat(window.showsRecursionIn(List.of(1, 2))).isTrue();
    assertThat(window.showsRecursionIn(List.of(1, 3))).isFalse();
  }

  private void add(int times, int charged, int... compileIds) {
    for (int i = 0; i < times; i++) {
      window.add(new Sample(compileIds, charged));
    }
  }
}
