package fleetwarm.hotspot.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import org.junit.jupiter.api.Test;

class ProcedureTest {
  @Test
  void call_withSevenArguments_passesTheLastOnAnAlignedStack() {
    Procedure callee = new Procedure();
    callee.give(callee.add(callee.argument(6), callee.and(callee.buffer(16), 15)));
    Procedure p = new Procedure();
    Word zero = Word.ZERO;
    p.give(p.call(callee.finish(), zero, zero, zero, zero, zero, zero, p.argument(0)));
    assertThat(Native.call(p.finish(), 42, 0, 0)).isEqualTo(42);
  }

  @Test
  void call_reachesTheCLibraryAndTheKernel() {
    long pid = ProcessHandle.current().pid();
    assertThat((int) Native.call(Native.function("getpid"), 0, 0, 0)).isEqualTo(pid);
    assertThat(Native.syscall(39, 0, 0, 0, 0, 0, 0)).isEqualTo(pid);
    assertThat(Native.syscall(3, -1, 0, 0, 0, 0, 0)).as("EBADF").isEqualTo(-9);
  }

  @Test
  void loop_sumsBytes() {
    Procedure p = new Procedure();
    Word sum = p.variable(p.argument(5));
    Word at = p.argument(0);
    Label done = p.label();
    Label loop = p.here();
    p.jumpIf(at, Procedure.Test.NOT_BELOW, p.argument(1), done);
    p.set(sum, p.add(sum, p.load(at, 0, 1)));
    p.set(at, p.add(at, 1));
    p.jump(loop);
    p.mark(done);
    p.give(p.shift(p.shift(sum, 3), -1));
    long bytes = Raw.allocate(4);
    Raw.put(bytes, new byte[] {1, 2, -1, 4});

    assertThat(Native.call(p.finish(), bytes, bytes + 4, 0, 0, 0, 1000)).isEqualTo(4 * 1262);
  }

  @Test
  void store_writesOnlyItsBytes() {
    Procedure p = new Procedure();
    Word memory = p.argument(0);
    p.store(memory, 0, Word.of(-1), 1);
    p.store(memory, 2, Word.of(-1), 2);
    p.store(memory, 8, Word.of(-1), 4);
    p.setBits(memory, 8, 0xF0, false);
    p.setBits(memory, 12, 0x100, true);
    p.fence();
    Word before = p.exchange(memory, 4, Word.ZERO, Word.of(7));
    p.give(p.add(before, p.exchange(memory, 4, Word.ZERO, Word.of(9))));
    long address = Raw.allocate(16);

    assertThat(Native.call(p.finish(), address, 0, 0)).isEqualTo(7);
    assertThat(Raw.word(address)).isEqualTo(0x7_FFFF_00FFL);
    assertThat(Raw.word(address + 8)).isEqualTo(0x100_FFFF_FF0FL);
  }

  @Test
  void fetch_passesHandlesAndStackArguments() {
    Procedure p = new Procedure();
    Label other = p.label();
    p.jumpUnlessZero(p.argument(6), other);
    p.give(p.argument(3));
    p.mark(other);
    p.give(p.argument(4));
    long choose = p.finish();

    assertThat(Native.fetch(choose, "one", "other", 1, 0)).isEqualTo("one");
    assertThat(Native.fetch(choose, "one", "other", 0, 1)).isEqualTo("other");
  }

  @Test
  void symbol_agreesWithWhatIsExported() {
    assertThat(Libjvm.symbol("JVM_NanoTime")).isEqualTo(Native.function("JVM_NanoTime"));
    assertThat(Libjvm.symbol("_ZN9CodeCache6_heapsE"))
        .isEqualTo(VmTables.offset("CodeCache::_heaps"));
    assertThat(VmTables.constant("MethodFlags::_misc_dont_inline")).isPositive();
    assertThat(Libjvm.buildId()).matches("[0-9a-f]{16,}");
    assertThatThrownBy(() -> Libjvm.symbol("JVM_NanoTim")).isInstanceOf(UnsupportedJvm.class);
  }
}
