package fleetwarm.lab.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ReceiptsTest {
  @Test
  void writtenAt_withALineSeenInPart_takesTheFirstLookThatHadAllOfIt() {
    var sizes = new TreeMap<>(Map.of(0L, 1_000L, 8L, 3_000L, 10L, 4_000L, 12L, 6_000L));

    assertThat(Receipts.writtenAt(List.of("a b", "c d", "e f"), sizes, new Clock(1_000)))
        .containsExactly(2.0, 2.0, 5.0);
  }
}
