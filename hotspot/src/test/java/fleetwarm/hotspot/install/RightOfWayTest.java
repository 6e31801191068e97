package fleetwarm.hotspot.install;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a thread's record that is made up, and with a count in place of each yield. */
final class RightOfWayTest {
  private static final int SET_CORES = 203;
  private static final int GET_CORES = 204;
  private static final int MASK_BYTES = 1024;

  private final long thread = Raw.allocate(4096);
  private final long usualCores = Raw.allocate(MASK_BYTES);

  @BeforeEach
  void stayOnOneCore() {
    Native.syscall(GET_CORES, 0, MASK_BYTES, usualCores, 0, 0, 0);
    long core = Native.call(Native.function("sched_getcpu"), 0, 0, 0) & 0xFFFF;
    long one = Raw.allocate(MASK_BYTES);
    Raw.UNSAFE.putByte(one + core / Byte.SIZE, (byte) (1 << (core % Byte.SIZE)));
    assertThat(Native.syscall(SET_CORES, 0, MASK_BYTES, one, 0, 0, 0)).isZero();
  }

  @AfterEach
  void useAllCores() {
    Native.syscall(SET_CORES, 0, MASK_BYTES, usualCores, 0, 0, 0);
  }

  private int yields(boolean isOurs) {
    long count = Raw.allocate(Integer.BYTES);
    Procedure isOwnThread = new Procedure();
    isOwnThread.give(isOurs ? Word.ONE : Word.ZERO);
    Procedure counting = new Procedure();
    counting.increase(Word.of(count), 0, 1);
    counting.give(Word.ZERO);
    Procedure p = new Procedure();
    RightOfWay.giveWay(p, isOwnThread.finish(), p.argument(0), counting.finish());
    p.give(Word.ZERO);
    Native.call(p.finish(), thread, 0, 0);
    return Raw.i4(count);
  }

  @Test
  void giveWay_toTwoOfOurThreads_lastsUntilBothHaveEnded() {
    assertThat(yields(false)).isZero();

    long first = RightOfWay.begin();
    long second = RightOfWay.begin();
    RightOfWay.end(first);
    int meanwhile = yields(false);
    RightOfWay.end(second);

    assertThat(meanwhile).isBetween(1, 4);
    assertThat(yields(false)).isZero();
  }

  @Test
  void giveWay_ofOurOwnThreadOrBeforeASafepoint_doesNothing() {
    long way = RightOfWay.begin();
    int ofOurs = yields(true);
    Raw.UNSAFE.putLong(thread + VmTables.offset("Thread::_poll_data"), 1);
    int beforeASafepoint = yields(false);
    RightOfWay.end(way);

    assertThat(ofOurs).isZero();
    assertThat(beforeASafepoint).isZero();
  }
}
