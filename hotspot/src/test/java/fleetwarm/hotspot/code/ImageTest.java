package fleetwarm.hotspot.code;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteReader;
import fleetwarm.hotspot.Damage;
import fleetwarm.hotspot.code.Assumption.Kind;
import fleetwarm.hotspot.code.Template.Hole;
import fleetwarm.hotspot.vm.CallTarget;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImageTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String HOLE = "0000000000000000";
  private static final long TEXT = 9;
  private static final Image.Symbols WORLD =
      id -> id == TEXT ? "text" : new CallTarget.Address(0x7F00_0000_0000L + id);
  private static final Image IMAGE =
      new Image(
          new long[] {0x11, 0x200, TEXT},
          List.of(new Assumption(Kind.SOLE_TARGET, 1, 0), new Assumption(Kind.NO_SUBTYPE, 1, 1)),
          new int[] {2, 2},
          300,
          new Template(HEX.parseHex("48b8" + HOLE + "c3"), List.of(new Hole(2, 1, -1))),
          new Template(new byte[0], List.of()),
          new Template(HEX.parseHex(HOLE + HOLE), List.of(new Hole(0, 0, 0), new Hole(8, 1, 4))));

  @Test
  void link_fillsEachHoleAndFindsEachObject() {
    Image.Ready ready = Image.link(new ByteReader(IMAGE.encode()), WORLD);

    assertThat(HEX.formatHex(ready.linked().code())).isEqualTo("48b8" + "ff010000007f0000" + "c3");
    assertThat(ready.linked().data()).isEmpty();
    assertThat(HEX.formatHex(ready.linked().description()))
        .isEqualTo("11000000007f0000" + "04020000007f0000");
    assertThat(ready.linked().objects()).containsExactly("text", "text");
    assertThat(ready.owner()).isEqualTo(WORLD.valueOf(0x11));
    assertThat(ready.speculationBytes()).isEqualTo(300);
  }

  @Test
  void decode_whatWasEncoded_isTheSameImage() {
    Image read = Image.decode(new ByteReader(IMAGE.encode()));

    assertThat(read).usingRecursiveComparison().isEqualTo(IMAGE);
    assertThat(read.assumptions())
        .extracting(each -> each.describe(List.of("Cart.add", "Cart", "")))
        .containsExactly("every Cart runs Cart.add", "Cart has no subclass");
  }

  @Test
  void linkAndDecode_damagedBytes_failOnlyAsMalformed() {
    Damage.expectSurvived(IMAGE.encode(), bytes -> Image.link(new ByteReader(bytes), WORLD));
    Damage.expectSurvived(IMAGE.encode(), bytes -> Image.decode(new ByteReader(bytes)));
  }
}
