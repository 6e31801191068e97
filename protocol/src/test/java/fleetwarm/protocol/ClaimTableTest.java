package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClaimTableTest {
  @Test
  void intern_manyShortAndRepeatedClaims_numbersThemAsAMapDoes() {
    ClaimTable table = new ClaimTable();
    Map<ByteBuffer, Integer> expected = new HashMap<>();
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      byte[] claim = new byte[random.nextInt(12)];
      for (int at = 0; at < claim.length; at++) {
        claim[at] = (byte) (random.nextInt(3) - 1);
      }
      expected.putIfAbsent(ByteBuffer.wrap(claim), expected.size());
      assertThat(table.intern(claim)).isEqualTo(expected.get(ByteBuffer.wrap(claim)));
    }
    assertThat(table.size()).isEqualTo(expected.size());
  }

  @Test
  void heapBytes_fiftyThousandClaims_isCloseToTheirSize() {
    ClaimTable table = new ClaimTable();
    for (int i = 0; i < 50_000; i++) {
      table.intern(ByteBuffer.allocate(40).putInt(i).array());
    }
    assertThat(table.heapBytes()).isBetween(2_000_000L, 4_000_000L);
  }
}
