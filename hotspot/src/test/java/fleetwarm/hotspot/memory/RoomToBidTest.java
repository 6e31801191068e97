package fleetwarm.hotspot.memory;

import static fleetwarm.client.Candidacy.Fitness.FIT;
import static fleetwarm.client.Candidacy.Fitness.NOT_KNOWN_YET;
import static fleetwarm.client.Candidacy.Fitness.UNFIT;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Candidacy.Fitness;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoomToBidTest {
  private final RoomToBid room = new RoomToBid();

  @Test
  void ordinaryPod_bidsAtOnce() {
    assertThat(judge(512 - 64, 0)).isEqualTo(FIT);
    assertThat(room.judge(MemoryLimit.NONE, 0)).isEqualTo(FIT);
  }

  @Test
  void tightPod_thatASlowBootFills_neverBids() {
    for (int second = 0; second <= 120; second++) {
      assertThat(judge(280 - second, second)).isEqualTo(NOT_KNOWN_YET);
    }
    assertThat(judge(159, 121)).isEqualTo(UNFIT);
  }

  @Test
  void tightPod_bidsWhileItsServiceHardlyGrows() {
    assertThat(judge(280, 0)).isEqualTo(NOT_KNOWN_YET);
    assertThat(judge(220, 3)).isEqualTo(NOT_KNOWN_YET);
    assertThat(judge(218, 12)).isEqualTo(NOT_KNOWN_YET);
    assertThat(judge(217, 13)).isEqualTo(FIT);
    assertThat(judge(190, 16)).isEqualTo(NOT_KNOWN_YET);
  }

  private Fitness judge(long mebibytes, int second) {
    return room.judge(mebibytes << 20, TimeUnit.SECONDS.toNanos(second));
  }
}
