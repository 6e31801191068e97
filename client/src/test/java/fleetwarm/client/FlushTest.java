package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.FleetKey;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long an exit waits, on a clock that the test moves. */
class FlushTest {
  private static final long MS = 1_000_000;
  private static final int NEVER = Integer.MAX_VALUE;

  private final Meters meters = new Meters();

  @Test
  void cache_stopsAnswering_getsLessThan200Ms() {
    hasAnsweredIn(1);

    assertThat(overAfterMs(NEVER, false)).isBetween(150, 170);
  }

  @Test
  void slowCache_keepsAnswering_getsNoMore() {
    hasAnsweredIn(100);

    assertThat(overAfterMs(100, false)).isBetween(150, 170);
  }

  @Test
  void fastCache_takesLongerForBatches_getsFiveSeconds() {
    hasAnsweredIn(1);

    assertThat(overAfterMs(150, false)).isEqualTo(5_000);
  }

  @Test
  void ownWork_isExcusedUnlessTheCacheIsAway() {
    assertThat(overAfterMs(NEVER, true)).isEqualTo(5_000);

    meters.away = true;
    assertThat(overAfterMs(NEVER, true)).isBetween(150, 170);
  }

  @Test
  void link_countsTheAnswersThatComeWithinTheAllowance() {
    Link link = network().newLinks().get(0);

    link.answered(150 * MS);
    link.answered(170 * MS);

    assertThat(link.promptAnswers()).isEqualTo(1);
  }

  private Network network() {
    List<Address> addresses = List.of(new Address("127.0.0.1", 1));
    return new Network(addresses, FleetKey.generate(), Approach.ANY, new Resolver(), meters, 100);
  }

  private void hasAnsweredIn(int ms) {
    meters.reachable = true;
    meters.bootNs = 1;
    meters.addAnswer(ms * MS);
  }

  private int overAfterMs(int answerEveryMs, boolean isWorking) {
    Flush flush = new Flush(network(), 0, Flush.ALLOWANCE_NS, 0);
    int ms = 0;
    while (!flush.isOver(isWorking, ms / answerEveryMs, ms * MS)) {
      ms++;
    }
    return ms;
  }
}
