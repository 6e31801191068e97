package fleetwarm.hotspot.install;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a method that is made up, of which the hook reads only the counters. */
final class StopgapsTest {
  private static final int AT_ITS_START = -1;
  private static final long LEVEL = level();

  private final long handle = Raw.allocate(Long.BYTES);
  private final long counters = Raw.allocate(256);

  private static long level() {
    Procedure p = new Procedure();
    Procedure.Label other = p.label();
    Stopgaps.dropProfile(p, p.argument(0), p.argument(1), p.argument(2), other);
    p.mark(other);
    p.give(p.argument(2));
    return p.finish();
  }

  @BeforeEach
  void await() {
    long method = Raw.allocate(256);
    Raw.UNSAFE.putLong(handle, method);
    Raw.UNSAFE.putLong(method + VmTables.offset("Method::_method_counters"), counters);
    Stopgaps.set(handle, true);
  }

  @AfterEach
  void clear() {
    Stopgaps.clear();
    Stopgaps.setForAll(false);
  }

  @Test
  void dropProfile_inARespite_keepsAnyMethodFromC2UntilItIsVeryHot() {
    Stopgaps.set(handle, false);
    Stopgaps.setForAll(true);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 3)).isEqualTo(2);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 4)).isEqualTo(2);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 1)).isEqualTo(1);
    assertThat(Native.call(LEVEL, handle, 7, 4)).isEqualTo(4);

    Raw.UNSAFE.putInt(counters + VmTables.offset("MethodCounters::_backedge_counter"), 1 << 19);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 4)).isEqualTo(4);
  }

  @Test
  void dropProfile_whileAnEntryWaits_changesOnlyTheMethodsOwnProfilingCode() {
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 3)).isEqualTo(2);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 1)).isEqualTo(1);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 4)).isEqualTo(4);
    assertThat(Native.call(LEVEL, handle, 7, 3)).isEqualTo(3);
  }

  @Test
  void dropProfile_onceTheWaitIsOver_changesNothing() {
    Stopgaps.set(handle, false);
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 3)).isEqualTo(3);

    Stopgaps.set(handle, true);
    Stopgaps.clear();
    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 3)).isEqualTo(3);
  }

  @Test
  void dropProfile_ofAVeryHotMethod_changesNothing() {
    Raw.UNSAFE.putInt(counters + VmTables.offset("MethodCounters::_backedge_counter"), 1 << 28);

    assertThat(Native.call(LEVEL, handle, AT_ITS_START, 3)).isEqualTo(3);
  }
}
