package fleetwarm.app.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrowdTest {
  private static final long SECOND = 1_000_000_000;

  private final Crowd crowd = new Crowd();

  @Test
  void isTurnOf_alone_isAlways() {
    long now = System.nanoTime();
    assertThat(crowd.isTurnOf(Crowd.LOTS - 1, now, now)).isTrue();
  }

  @Test
  void isTurnOf_cacheAway_isNever() {
    crowd.loseCache();
    assertThat(turnsAfter(3600)).isZero();
  }

  @Test
  void isTurnOf_inACrowd_startsWithAFewAndReachesAll() {
    crowd.loseCache();
    crowd.setSize(800);
    assertThat(turnsAfter(0)).isBetween(1L, 4L);
    assertThat(turnsAfter(30)).isEqualTo(800);
  }

  @Test
  void isTurnOf_afterAnOutage_countsRoundsFromItsEnd() {
    crowd.loseCache();
    crowd.setSize(800);
    long now = System.nanoTime();
    assertThat(crowd.isTurnOf(Crowd.LOTS / 2, now - 3600 * SECOND, now)).isFalse();
  }

  private long turnsAfter(int seconds) {
    long from = System.nanoTime();
    return IntStream.range(0, 800)
        .filter(i -> crowd.isTurnOf(Crowd.LOTS / 800 * i, from, from + seconds * SECOND))
        .count();
  }
}
