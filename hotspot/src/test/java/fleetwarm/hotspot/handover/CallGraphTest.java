package fleetwarm.hotspot.handover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CallGraphTest {
  private final Vm vm = new Vm(new Loaders());
  private final CallGraph graph = new CallGraph();

  interface Term {
    int value();
  }

  static class Base {
    Term inner = () -> 0;

    int descend() {
      return inner.value();
    }
  }

  static final class Sum extends Base implements Term {
    @Override
    public int value() {
      return operand() + leaf();
    }

    private int operand() {
      return descend();
    }

    int entry() {
      return value();
    }

    static int leaf() {
      return 1;
    }
  }

  @AfterEach
  void release() {
    vm.release();
  }

  @Test
  void cycleThroughAnInterfaceAndAnInheritedMethod_hasJustItsOwnMethods() {
    assertThat(new Sum().entry()).isEqualTo(1);
    List<VmMethod> methods =
        List.of(
            method(Sum.class, "entry"),
            method(Sum.class, "value"),
            method(Sum.class, "operand"),
            method(Base.class, "descend"),
            method(Sum.class, "leaf"));
    methods.forEach(graph::add);
    graph.findCycles();
    assertThat(methods).map(each -> graph.cycleOf(each.id())).containsExactly(1, 3, 3, 3, 1);
  }

  private VmMethod method(Class<?> type, String name) {
    return requireNonNull(vm.classOf(type).method(name, "()I"));
  }
}
