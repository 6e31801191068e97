package fleetwarm.node.savings;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Measurement.Window;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Scope;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
  private static final Hash BUILD = Hash.of(new byte[1]);

  private final Measurements measurements = new Measurements(1 << 20);

  /** Each is 1,000 s old, and uses half a core. */
  private void add(int instances, Group group, long lostS, long work) {
    for (int i = 0; i < instances; i++) {
      Window window = new Window(100_000, 50_000, work, true);
      long id = 1_000L * group.ordinal() + i;
      measurements.add(BUILD, new Measurement(id, group, 0, 1_000_000, 1_000 * lostS, window), 0);
    }
  }

  private Savings.Build only() {
    return measurements.savings(Scope.ALL).builds().get(0);
  }

  @Test
  void savings_ofASlowBuild_addUpToALoss() {
    add(100, Group.WARM, 5, 800);
    add(10, Group.CONTROL, 45, 1_000);
    add(2, Group.SEEDER, 145, 1_000);
    Savings.Figures figures = requireNonNull(only().figures());
    assertThat(figures.isSlow()).isTrue();
    assertThat(figures.startCores()).isCloseTo(4.4, within(1e-9));
    assertThat(figures.controlCores()).isCloseTo(0.4, within(1e-9));
    assertThat(figures.seederCores()).isCloseTo(0.2, within(1e-9));
    assertThat(figures.steadyCores()).isCloseTo(-10, within(1e-9));
    assertThat(figures.netCores().value()).isCloseTo(4.4 - 0.4 - 0.2 - 10, within(1e-9));
  }

  @Test
  void instance_countsOnceAndUntilItIsSilent() {
    add(3, Group.WARM, 5, 800);
    add(3, Group.WARM, 5, 900);
    measurements.forgetOld(320_000);
    assertThat(only()).isEqualTo(new Savings.Build(BUILD, 3, 0, 0, 0, null));
    measurements.forgetOld(420_000);
    assertThat(measurements.savings(Scope.ALL).builds()).isEmpty();
  }

  @Test
  void flood_staysWithinTheHeapsShare() {
    add(10_000, Group.WARM, 5, 800);
    assertThat(only().warm()).isBetween(100, 1_000);
  }

  @Test
  void flood_leavesRoomForAnotherService() {
    Scope pay = FleetKey.generate().forService("pay").scope();
    add(10_000, Group.WARM, 5, 800);
    Window window = new Window(9, 9, 9, true);
    for (int id = 0; id < 50; id++) {
      measurements.add(pay.place(BUILD), new Measurement(id, Group.WARM, 0, 9, 9, window), 0);
    }
    assertThat(measurements.savings(pay).builds()).map(Savings.Build::warm).containsExactly(50);
  }

  @Test
  void savings_ofAnotherService_areNotTold() {
    add(3, Group.WARM, 5, 800);
    assertThat(measurements.savings(FleetKey.generate().forService("pay").scope()).builds())
        .isEmpty();
  }
}
