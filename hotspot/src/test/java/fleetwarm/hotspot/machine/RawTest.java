package fleetwarm.hotspot.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RawTest {
  @Test
  void copy_ofAnyLengthAndAlignment_changesJustItsRange() {
    byte[] source = new byte[600];
    new Random(1).nextBytes(source);
    for (int length = 0; length <= 512; length++) {
      int from = length % 7;
      int to = length % 5;
      byte[] expected = new byte[source.length];
      System.arraycopy(source, from, expected, to, length);
      byte[] target = new byte[source.length];

      Raw.copy(source, Raw.BYTES + from, target, Raw.BYTES + to, length);

      assertThat(target).isEqualTo(expected);
    }
  }
}
