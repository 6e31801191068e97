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
    supply.installed(0, 0, nowNs);
    assertThat(supply.promptInstalls()).isOne();
    assertThat(supply.trickles()).isFalse();
  }

  @Test
  void promptInstalls_packComesSlowly_countOnlyAfterItsEnd() {
    for (int i = 0; i < 20; i++) {
      arrive(Supply.FLOOD - 1, false, 0);
      supply.installed(routines - 1, 0, nowNs);
    }
    assertThat(supply.promptInstalls()).isZero();

    arrive(1, true, 0);
    supply.installed(0, 0, nowNs);
    assertThat(supply.promptInstalls()).isOne();
  }

  @Test
  void promptInstalls_startAmidASeeding_countOnlyThoseOfThePack() {
    arrive(10, true, 0);
    arrive(10, true, 0);
    for (int number = 0; number < routines; number++) {
      supply.installed(number, 0, nowNs);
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

  @Test
  void isOverdue_respiteAfterAPackWithCode_holdsOnlyUntilASilence() {
    arrive(1, true, 0);
    arriveInARespite();
    assertThat(supply.isOverdue()).isTrue();

    nowNs += Supply.SILENCE_NS;
    arriveInARespite();
    assertThat(supply.isOverdue()).isFalse();

    arrive(1, true, Supply.BEHIND);
    assertThat(supply.isOverdue()).isTrue();
  }

  @Test
  void respite_codeFromTheFeed_lastsAsLongAsItHasSpared() {
    arrive(1, true, 0);
    arrive(3, true, 0);
    supply.installed(1, 1_000, nowNs);
    supply.installed(2, 2_000, nowNs);
    assertThat(supply.respiteNs(nowNs)).isEqualTo(3_000 * Supply.SPARED_NS_PER_BYTE);
  }

  @Test
  void respite_cacheFallsSilent_endsInTimeAndBeginsAgainWithTheNextEntry() {
    arrive(1, true, 0);
    arrive(1, true, 0);
    supply.installed(1, 10_000_000, nowNs);
    assertThat(supply.respiteNs(nowNs)).isPositive().isLessThan(200_000_000);

    arrive(0, true, 0);
    arrive(0, true, 0);
    assertThat(supply.respiteNs(nowNs)).isNegative();

    arrive(1, true, 0);
    assertThat(supply.respiteNs(nowNs)).isPositive().isLessThan(200_000_000);

    nowNs += Supply.MOST_SPARED_NS;
    arrive(1, true, 0);
    assertThat(supply.respiteNs(nowNs)).isNegative();
  }

  @Test
  void respite_codeFromThePack_givesNone() {
    arrive(1, false, 0);
    supply.installed(0, 1_000, nowNs);
    arrive(1, true, 0);
    supply.installed(1, 1_000, nowNs);
    assertThat(supply.respiteNs(nowNs)).isNotPositive();
  }

  private void arriveInARespite() {
    arrive(1, true, 0);
    supply.installed(routines - 1, 10_000_000, nowNs);
    arrive(1, true, 0);
  }

  private void arrive(int more, boolean isPackIn, int backlog) {
    routines += more;
    nowNs += Brake.HOLD_NS;
    supply.see(routines, isPackIn, backlog, nowNs);
  }
}
