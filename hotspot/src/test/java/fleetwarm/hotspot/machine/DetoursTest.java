package fleetwarm.hotspot.machine;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Symbols.Symbol;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DetoursTest {
  private static final int CALL_BYTES = 5;

  /** Another thread may fetch the call at any moment, and only one byte is sure to come whole. */
  @Test
  void redirect_aFunctionOfTheRunningJvm_changesOneByteOfEachCall() {
    Symbol caller = Symbols.startingWith("_ZN14MacroAssembler21decode_klass_not_null").getFirst();
    long callee = Libjvm.symbol("_ZN9Assembler5mov64E8Registerl");
    int size = (int) caller.size();
    byte[] before = Raw.bytes(caller.address(), size);
    int[] lastBytesOfCalls =
        IntStream.range(CALL_BYTES - 1, size)
            .filter(at -> targetOfCallUpTo(caller.address() + at) == callee)
            .toArray();
    assertThat(lastBytesOfCalls).isNotEmpty();

    try {
      new Detours().redirect("_ZN9Assembler5mov64E8Registerl " + caller.name(), callee);

      byte[] after = Raw.bytes(caller.address(), size);
      assertThat(IntStream.range(0, size).filter(at -> before[at] != after[at]).toArray())
          .isEqualTo(lastBytesOfCalls);
      for (int at : lastBytesOfCalls) {
        long trampoline = targetOfCallUpTo(caller.address() + at);
        assertThat(Raw.bytes(trampoline, 6))
            .as("jmp [rip]")
            .containsExactly(0xFF, 0x25, 0, 0, 0, 0);
        assertThat(Raw.word(trampoline + 6)).isEqualTo(callee);
      }
    } finally {
      Detours.protect(caller.address(), size, Native.READ | Native.WRITE | Native.EXECUTE);
      Raw.put(caller.address(), before);
      Detours.protect(caller.address(), size, Native.READ | Native.EXECUTE);
    }
  }

  private static long targetOfCallUpTo(long lastByte) {
    return lastByte + 1 + Raw.i4(lastByte - 3);
  }
}
