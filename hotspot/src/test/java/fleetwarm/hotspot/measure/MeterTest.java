package fleetwarm.hotspot.measure;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.measure.Meter.Reading;
import fleetwarm.protocol.Measurement.Window;
import org.junit.jupiter.api.Test;

class MeterTest {
  private final Meter meter = new Meter();

  @Test
  void start_losesWhatItsWorkDoesNotExplain() {
    assertThat(meter.advance(new Reading(10_000, 10_000, 4_000, 3_000))).isNull();
    assertThat(meter.advance(new Reading(20_000, 20_000, 4_050, 13_000)))
        .isEqualTo(new Window(10_000, 10_000, 10_000, true));
    assertThat(meter.lostMs()).isEqualTo(7_000);
    meter.advance(new Reading(30_000, 30_000, 4_050, 18_000));
    assertThat(meter.lostMs()).isEqualTo(7_000);
  }

  @Test
  void idleService_isNotSettled() {
    meter.advance(new Reading(10_000, 10_000, 4_000, 3_000));
    assertThat(meter.advance(new Reading(20_000, 10_050, 4_000, 4_000))).isNull();
    assertThat(meter.advance(new Reading(30_000, 20_000, 4_000, 4_000))).isNull();
  }

  @Test
  void trafficThatComesLate_isPartOfTheStart() {
    meter.advance(new Reading(10_000, 2_000, 1_000, 0));
    meter.advance(new Reading(20_000, 2_500, 1_000, 100));
    assertThat(meter.advance(new Reading(30_000, 12_500, 6_000, 2_000)))
        .isEqualTo(new Window(10_000, 10_000, 1_900, false));
    meter.advance(new Reading(40_000, 22_500, 6_000, 12_000));
    assertThat(meter.lostMs()).isEqualTo(10_500);
  }

  @Test
  void endlessCompiling_countsAsSteadyInTheEnd() {
    assertThat(meter.advance(new Reading(2_000_000, 900_000, 90_000, 9_000))).isNull();
    assertThat(meter.advance(new Reading(2_600_000, 1_200_000, 120_000, 12_000))).isNotNull();
  }
}
