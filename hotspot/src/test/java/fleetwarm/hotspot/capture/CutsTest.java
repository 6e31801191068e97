package fleetwarm.hotspot.capture;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CutsTest {
  private final Vm vm = new Vm(new Loaders());
  private final Cuts cuts = new Cuts();

  void caller() {}

  void otherCaller() {}

  void callee() {}

  void keptApart() {}

  private VmMethod method(String name) {
    return requireNonNull(vm.classOf(CutsTest.class).method(name, "()V"));
  }

  @AfterEach
  void release() {
    vm.release();
  }

  @Test
  void endFor_theLastCaller_letsC2InlineAgain() {
    cuts.add(method("caller"), method("callee"));
    cuts.add(method("otherCaller"), method("callee"));

    cuts.endFor(method("caller").id(), vm);
    assertThat(method("callee").hasFlags(VmMethod.DONT_INLINE)).isTrue();

    cuts.endFor(method("otherCaller").id(), vm);
    assertThat(method("callee").hasFlags(VmMethod.DONT_INLINE)).isFalse();
  }

  @Test
  void endFor_leavesABanThatWasThereBefore() {
    method("keptApart").addFlags(VmMethod.DONT_INLINE);
    cuts.add(method("caller"), method("keptApart"));

    cuts.endFor(method("caller").id(), vm);

    assertThat(method("keptApart").hasFlags(VmMethod.DONT_INLINE)).isTrue();
  }
}
