package fleetwarm.hotspot.graal;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Template;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AddressCheckTest {
  private static final long ADDRESS = Arena.global().allocate(1 << 20).address();
  private static final Template NOTHING = new Template(new byte[0], List.of());
  private static final int MOVE_TO_RAX = 0xB8;
  private static final int VEX_PREFIX = 0xC5;

  @Test
  void require_addressInAMoveOrTheDataOrTheDescription_refuses() {
    assertThatThrownBy(() -> check(addressAfter(0x48, MOVE_TO_RAX), NOTHING, NOTHING))
        .isInstanceOf(Unnameable.class);
    assertThatThrownBy(() -> check(NOTHING, addressAfter(), NOTHING))
        .isInstanceOf(Unnameable.class);
    assertThatThrownBy(() -> check(NOTHING, NOTHING, addressAfter(1)))
        .isInstanceOf(Unnameable.class);
  }

  @Test
  void require_otherBytesThatLookLikeAnAddress_accepts() {
    assertThatCode(() -> check(addressAfter(VEX_PREFIX), addressAfter(0), NOTHING))
        .doesNotThrowAnyException();
  }

  @Test
  void require_addressThatBeginsInAHole_accepts() {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putLong(Long.BYTES - 1, (ADDRESS + 256) & ~0xFFL);
    Template description = new Template(bytes.array(), List.of(new Template.Hole(0, 0, 0)));

    assertThatCode(() -> check(NOTHING, NOTHING, description)).doesNotThrowAnyException();
  }

  private static Template addressAfter(int... prefix) {
    ByteBuffer bytes =
        ByteBuffer.allocate(prefix.length + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int each : prefix) {
      bytes.put((byte) each);
    }
    return new Template(bytes.putLong(ADDRESS).array(), List.of());
  }

  private static void check(Template code, Template data, Template description) {
    AddressCheck.require(
        new Image(new long[0], List.of(), new int[0], 0, code, data, description), Set.of());
  }
}
