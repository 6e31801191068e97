package fleetwarm.hotspot.claims;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.util.List;
import org.junit.jupiter.api.Test;

class SameTextTest {
  @Test
  void digestOf_aTextInPieces_isThatOfTheWhole() {
    String high = String.valueOf(Character.MIN_HIGH_SURROGATE);
    String low = String.valueOf(Character.MIN_LOW_SURROGATE);
    for (String unit : List.of("a", "é", "€", high, low, high + low, high + high + low)) {
      for (int shift = 0; shift < 3; shift++) {
        for (int count : new int[] {0, SameText.PIECE_CHARS - 1, 3 * SameText.PIECE_CHARS}) {
          String text = "x".repeat(shift) + unit.repeat(count);
          assertThat(SameText.digestOf(text))
              .isEqualTo(Hash.of(new ByteWriter().string(text).toByteArray()));
        }
      }
    }
  }
}
