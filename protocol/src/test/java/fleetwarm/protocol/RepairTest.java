package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Repair.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RepairTest {
  @ParameterizedTest
  @EnumSource(Stage.class)
  void operatorsRequest_afterAnyStoredStage_outranksItAndEndsWithASeeding(Stage stage) {
    Repair stored = Repair.of(new Repair(3, stage, 9_000).note().number());
    Repair asked = stored.then(Stage.RESEED_ASKED, 1);
    assertThat(asked.note().number()).isGreaterThan(stored.note().number());
    assertThat(asked.request()).isGreaterThan(stored.request());

    Repair met = asked.afterSeeding();
    assertThat(met.note().number()).isGreaterThan(asked.note().number());
    assertThat(met.stage()).isEqualTo(Stage.NONE);
    assertThat(met.request()).isEqualTo(asked.request());
  }

  @Test
  void buildThatWasStoredAsSlow_isSeededOnce() {
    Repair slow = new Repair(0, Stage.SLOW, 9_000);
    Repair met = slow.afterSeeding();
    assertThat(slow.request()).isPositive().isEqualTo(met.request());
    assertThat(met.stage()).isEqualTo(Stage.RESEEDED);
    assertThat(met.afterSeeding()).isEqualTo(met);
  }
}
