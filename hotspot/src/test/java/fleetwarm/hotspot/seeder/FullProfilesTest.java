package fleetwarm.hotspot.seeder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.heritage.Respite;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On this JVM's own compilers. */
final class FullProfilesTest {
  @AutoClose("release")
  private final Vm vm = new Vm(new Loaders());

  private final Thresholds thresholds = new Thresholds();
  private final FullProfiles fullProfiles = new FullProfiles(new Respite());
  private final VmMethod step =
      requireNonNull(vm.classOf(FullProfilesTest.class).method("step", "()V"));
  private int state = 27;

  @AfterEach
  void letC2Work() {
    thresholds.hold(false);
    fullProfiles.hold(false);
  }

  @Test
  @Timeout(300)
  void busyMethod_stopsProfilingWhileC2Waits_andThenGetsC2sCode() {
    step.addFlags(VmMethod.DONT_INLINE);
    thresholds.hold(true);
    fullProfiles.hold(true);

    stepUntilLevel(2);
    int code = MethodState.compileIdOf(step.id());
    VmProfile profile = requireNonNull(VmProfile.of(step));
    for (int before = -1; profile.calls() != before; stepOften()) {
      before = profile.calls();
    }
    assertThat(MethodState.compileIdOf(step.id())).isEqualTo(code);

    letC2Work();
    stepUntilLevel(4);
  }

  private void stepUntilLevel(int level) {
    while (MethodState.of(step).level() != level) {
      stepOften();
    }
  }

  private void stepOften() {
    assertThat(Thread.interrupted()).as("the time is up").isFalse();
    for (int i = 0; i < 10_000_000; i++) {
      step();
    }
  }

  private void step() {
    state = state % 2 == 0 ? state / 2 : 3 * state + 1;
  }
}
