package fleetwarm.hotspot.handover;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandicapsTest {
  @AutoClose("release")
  private final Vm vm = new Vm(new Loaders());

  static final class Sample {
    static final int SHARDS = Integer.getInteger("absent", 16);
    static final Method FIRST = Object.class.getMethods()[0];
    static final IntUnaryOperator TWICE = x -> 2 * x;
    static final long OFFSET = Long.getLong("absent", 12);
    static final List<String> KINDS = List.of("a", "b", "c");
    static int variable = 16;

    static int asksAList(int x) {
      return KINDS.size();
    }

    static int callsALambda(int x) {
      return TWICE.applyAsInt(x);
    }

    static int addsALong(int x) {
      return (int) (OFFSET + x);
    }

    static int readsAtAnOffset(int x) {
      return getInt(null, OFFSET);
    }

    static int getInt(@Nullable Object holder, long offset) {
      return holder == null ? (int) offset : 0;
    }

    static int reflects(int x) {
      return FIRST.getParameterCount();
    }

    static int divides(int x) {
      return x % SHARDS;
    }

    static int adds(int x) {
      return x + SHARDS;
    }

    static int scales(int x) {
      return (int) (x * 0.5 + 1);
    }

    static int boxes(int x) {
      return Integer.valueOf(x).compareTo(x);
    }

    static int dividesByAVariable(int x) {
      return x % variable;
    }

    static int neverDivides(int x) {
      return x < 0 ? Long.valueOf(x).intValue() : x;
    }

    /** Six bytes of instructions. */
    static int other(int x) {
      return x * x + x;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "divides, 50, true",
    "divides, 100, false",
    "adds, 10, true",
    "adds, 50, false",
    "scales, 10, true",
    "scales, 20, false",
    "boxes, 100, true",
    "boxes, 200, false",
    "reflects, 100, true",
    "reflects, 200, false",
    "callsALambda, 20, true",
    "callsALambda, 50, false",
    "asksAList, 20, true",
    "addsALong, 10, true",
    "addsALong, 50, false",
    "readsAtAnOffset, 500, true",
    "dividesByAVariable, 0, false",
    "neverDivides, 0, false"
  })
  void handicap_dominates_onlyIfItRanAmidLittleElse(String name, int others, boolean dominates)
      throws Exception {
    Sample.class.getDeclaredMethod(name, int.class).invoke(null, 1);
    List<VmMethod> methods = new ArrayList<>(Collections.nCopies(others, methodOf("other")));
    methods.add(methodOf(name));

    assertThat(Handicaps.dominate(methods, vm)).isEqualTo(dominates);
  }

  private VmMethod methodOf(String name) {
    return vm.classOf(Sample.class).method(name, "(I)I");
  }
}
