package fleetwarm.hotspot.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SupplyTest {
  private final Supply supply = new Supply(0);
  private int routines;
  private long nowNs;

  @Test
  void promptInstalls_packComesFast_countBeforeItsEnd() {
    arrive(Supply.FLOOD, false, 0);
    supply.installed(0);
    assertThat(supply.promptInstalls()).isOne();
    assertThat(supply.trickles()).isFalse();
  }

  @Test
  void promptInstalls_packComesSlowly_countOnlyAfterItsEnd() {
    for (int i = 0; i < 20; i++) {
      arrive(Supply.FLOOD - 1, false, 0);
      supply.installed(routines - 1);
    }
    assertThat(supply.promptInstalls()).isZero();

    arrive(1, true, 0);
    supply.installed(0);
    assertThat(supply.promptInstalls()).isOne();
  }

  @Test
  void promptInstalls_startAmidASeeding_countOnlyThoseOfThePack() {
    arrive(10, true, 0);
    arrive(10, true, 0);
    for (int number = 0; number < routines; number++) {
      supply.installed(number);
    }
    assertThat(supply.promptInstalls()).isEqualTo(10);
    assertThat(supply.trickles()).isTrue();
  }

  @Test
  void isOverdue_codeComesWhileC2IsBehind_staysSo() {
    arrive(1, true, Supply.BEHIND);
    arrive(1, true, 0);
    assertThat(supply.isOverdue()).isTrue();
  }

  @Test
  void isOverdue_instanceWasWarmBeforeTheCodeCame_isFalse() {
    arrive(0, true, 1_000);
    arrive(1_000, true, Supply.BEHIND - 1);
    assertThat(supply.isOverdue()).isFalse();
  }

  private void arrive(int more, boolean isPackIn, int backlog) {
    routines += more;
    nowNs += Brake.HOLD_NS;
    supply.see(routines, isPackIn, backlog, nowNs);
  }
}
