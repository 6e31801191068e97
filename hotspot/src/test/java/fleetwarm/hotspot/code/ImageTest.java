package fleetwarm.hotspot.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.Damage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImageTest {
  private static final byte[] PATCH =
      ByteBuffer.allocate(Patch.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putLong(Patch.of(8, 1, Patch.OBJECT))
          .array();
  private static final Image IMAGE =
      new Image(
          new int[] {16, 8, 0, 8},
          new byte[] {Image.ADDRESS, Image.OBJECT},
          new long[] {0x11, Long.MIN_VALUE},
          PATCH,
          Arrays.copyOf(new byte[] {1, 2, 3}, 32));

  @Test
  void decode_whatWasEncoded_isTheSameImage() {
    Image read = decode(IMAGE.encode());

    assertThat(read).usingRecursiveComparison().isEqualTo(IMAGE);
    assertThat(IntStream.range(0, Image.PARTS).map(read::start)).containsExactly(0, 16, 24, 24);
  }

  @Test
  void decode_damagedBytes_failsOnlyAsMalformed() {
    Damage.expectSurvived(IMAGE.encode(), ImageTest::decode);
  }

  @Test
  void decode_bytesToSpare_isMalformed() {
    byte[] longer = Arrays.copyOf(IMAGE.encode(), IMAGE.encode().length + 1);

    assertThatThrownBy(() -> decode(longer)).isInstanceOf(MalformedException.class);
  }

  @Test
  void patch_hasItsPartsWhereMachineCodeReadsThem() {
    assertThat(PATCH[0]).isEqualTo((byte) 8);
    assertThat(PATCH[Patch.SYMBOL_AT]).isEqualTo((byte) 1);
    assertThat(PATCH[Patch.KIND_AT]).isEqualTo((byte) Patch.OBJECT);
  }

  private static Image decode(byte[] bytes) {
    return Image.decode(new ByteReader(bytes));
  }
}
