package fleetwarm.hotspot.handover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecursionsTest {
  private final Vm vm = new Vm(new Loaders());

  static class Leaf {
    int size() {
      return 1;
    }
  }

  static final class Heavy extends Leaf {
    @Override
    int size() {
      return 2 * super.size();
    }
  }

  static final class Branch extends Leaf {
    Leaf below = new Heavy();

    @Override
    int size() {
      return sizeBelow() + 1;
    }

    int sizeBelow() {
      return below.size();
    }
  }

  @BeforeEach
  void link() {
    assertThat(new Branch().size()).isEqualTo(3);
  }

  @AfterEach
  void release() {
    vm.release();
  }

  @Test
  void cycleThroughAVirtualCall_isFound() {
    assertThat(
            Recursions.longestAmong(
                List.of(
                    method(Leaf.class, "size"),
                    method(Branch.class, "size"),
                    method(Branch.class, "sizeBelow"))))
        .isEqualTo(2);
  }

  @Test
  void callOfTheOverriddenMethod_isNoCycle() {
    assertThat(
            Recursions.longestAmong(
                List.of(
                    method(Branch.class, "sizeBelow"),
                    method(Heavy.class, "size"),
                    method(Leaf.class, "size"))))
        .isZero();
  }

  private VmMethod method(Class<?> type, String name) {
    return requireNonNull(vm.classOf(type).method(name, "()I"));
  }
}
