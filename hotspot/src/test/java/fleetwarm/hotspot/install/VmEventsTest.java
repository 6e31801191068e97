package fleetwarm.hotspot.install;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A row that a look has passed is found by the very next look after its event. */
@Timeout(120)
class VmEventsTest {
  private final Vm vm = new Vm(new Loaders());

  static class Parent {}

  static final class Child extends Parent {}

  static final class Waker {}

  static final class Called {
    static void twice() {}
  }

  static final class Compiled {
    static int once() {
      return 1;
    }
  }

  @BeforeAll
  static void listen() {
    VmEvents.listen();
    assertThat(VmEvents.areHeard()).isTrue();
  }

  @AfterEach
  void release() {
    vm.release();
  }

  @Test
  void classes_areDueOnceLinked_alsoAsSupertypes() {
    VmLoader loader = vm.loaders.of(VmEventsTest.class);
    ClassLookout lookout = new ClassLookout();
    lookout.add(Parent.class.getName(), 1);
    lookout.add(Child.class.getName(), 2);
    lookout.add("no.such.Class", 3);
    assertThat(lookout.look(loader) + lookout.look(loader)).isZero();

    var unused = new Child();

    assertThat(lookout.look(loader)).isEqualTo(2);
    assertThat(new int[] {lookout.number(0), lookout.number(1)}).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void method_isDueAtItsSecondCall_thoughOnlyTheFirstIsAnEvent() {
    MethodLookout lookout = new MethodLookout();
    lookout.awaitCalls(requireNonNull(vm.classOf(Called.class).method("twice", "()V")).id(), 7, 2);
    assertThat(lookout.look() + lookout.look()).isZero();

    Called.twice();
    assertThat(lookout.look() + lookout.look()).isZero();
    Called.twice();

    assertThat(lookout.look()).isOne();
  }

  @Test
  void alarm_leavesAPermitAtTheNextEvent() {
    LockSupport.parkNanos(1); // Uses up any earlier permit.
    VmEvents.setAlarm();
    try {
      var unused = new Waker();
      LockSupport.park(); // Without the permit, the test's time runs out and interrupts it.
      assertThat(VmEvents.hasRung()).isTrue();
    } finally {
      VmEvents.clearAlarm();
    }
  }

  @Test
  void code_isDueOnceDropped() throws InterruptedException {
    assertThat(Compiled.once()).isOne();
    VmMethod method = requireNonNull(vm.classOf(Compiled.class).method("once", "()I"));
    VmCompilers.compile(method, Header.TOP_LEVEL);
    while (!MethodState.of(method).isOptimized()) {
      Thread.sleep(10);
    }
    int compileId = MethodState.compileIdOf(method.id());
    MethodLookout lookout = new MethodLookout();
    lookout.awaitLoss(method.id(), 7, compileId);
    assertThat(lookout.look() + lookout.look()).isZero();

    Discards.discard(method, compileId);

    assertThat(lookout.look()).isOne();
  }
}
