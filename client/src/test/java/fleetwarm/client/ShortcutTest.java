package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ShortcutTest {
  private static final long MS = 1_000_000;
  private static final int SEGMENTS = 200;

  private long totalMs;
  private int askedOfTheNode;

  @Test
  void read_thinRelayAndIdleNode_losesLessThan200Ms() {
    for (long relayMs : new long[] {5, 20, 60, 900, 60_000}) {
      totalMs = 0;
      read(segment -> relayMs, segment -> 1);
      assertThat(totalMs).isLessThan(SEGMENTS + 200);
    }
  }

  @Test
  void read_relayGrowsThinLate_losesLessThan200Ms() {
    read(segment -> segment < 150 ? 1 : 500, segment -> 1);

    assertThat(totalMs).isLessThan(SEGMENTS + 200);
  }

  @Test
  void read_nodeIsNoFaster_seldomAsksIt() {
    read(segment -> 12, segment -> 40);

    assertThat(askedOfTheNode).isEqualTo(1);
  }

  @Test
  void read_nodesLinkFills_returnsToTheRelay() {
    read(segment -> 12, segment -> segment < 20 ? 1 : 40);

    assertThat(askedOfTheNode).isBetween(2, 20);
  }

  private void read(IntToLongFunction relayMs, IntToLongFunction nodeMs) {
    Shortcut shortcut = new Shortcut();
    for (int segment = 0; segment < SEGMENTS; segment++) {
      long leftMs = relayMs.applyAsLong(segment);
      while (leftMs > 0 && !shortcut.isDue(0)) {
        long beatMs = Math.min(25, leftMs);
        shortcut.waitedForTheRelay(beatMs * MS);
        leftMs -= beatMs;
        totalMs += beatMs;
      }
      if (leftMs == 0) {
        shortcut.cameFromTheRelay(125_000);
      } else {
        shortcut.askedTheNode(nodeMs.applyAsLong(segment) * MS, /* hasCome= */ true);
        totalMs += nodeMs.applyAsLong(segment);
        askedOfTheNode++;
      }
    }
  }
}
