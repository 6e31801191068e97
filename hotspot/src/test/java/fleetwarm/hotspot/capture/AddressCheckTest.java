package fleetwarm.hotspot.capture;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.machine.Libjvm;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class AddressCheckTest {
  private static final int CONSTANTS = Header.BYTES;
  private static final int CODE = CONSTANTS + 16;
  private static final int OBJECTS = CODE + 32;
  private static final int MOVE = CODE + 3;
  private static final int OTHER_INSTRUCTION = CODE + 20;
  private static final short MOVE_TO_RAX = (short) 0xB848;
  private static final long ADDRESS = Arena.global().allocate(1 << 20).address();

  static final List<Integer> PLACES = List.of(Header.METHOD, CONSTANTS + 8, MOVE + 2, OBJECTS);

  @ParameterizedTest
  @FieldSource("PLACES")
  void requireNone_addressOfThisProcess_refuses(int at) {
    for (long address : List.of(ADDRESS + 5, Libjvm.BASE)) {
      assertThatThrownBy(() -> check(at, address))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("no relocation explains");
    }
  }

  @ParameterizedTest
  @FieldSource("PLACES")
  void requireNone_numberThatPointsAtNothing_accepts(int at) {
    for (long number : List.of(0L, -1L, 1_700_000_000_000L, Double.doubleToLongBits(0.5))) {
      assertThatCode(() -> check(at, number)).doesNotThrowAnyException();
    }
  }

  @Test
  void requireNone_instructionsThatLookLikeAnAddress_accepts() {
    assertThatCode(() -> check(OTHER_INSTRUCTION, ADDRESS)).doesNotThrowAnyException();
  }

  private static void check(int at, long value) throws Refusal {
    ByteBuffer bytes = ByteBuffer.allocate(OBJECTS + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putInt(Header.CONSTANTS_OFFSET, CONSTANTS).putInt(Header.CODE_OFFSET, CODE);
    bytes.putInt(Header.OBJECTS_OFFSET, OBJECTS).putShort(MOVE, MOVE_TO_RAX);
    AddressCheck.requireNone(new Blob(bytes.putLong(at, value).array()));
  }
}
