package fleetwarm.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
  private static final int MIB = 1 << 20;
  private static final int WHOLE = 16 * MIB;

  private long nowMs;
  private int hangUps;
  private final BodyBudget budget = new BodyBudget(() -> nowMs);

  @Test
  void tryHold_lateBodiesMakeHeadway_leavesThemTheirRoom() {
    fillWithLateBodiesThatGain(MIB);

    assertThat(share().tryHold(MIB, WHOLE)).isFalse();
    assertThat(hangUps).isZero();
  }

  @Test
  void tryHold_lateBodiesTrickle_displacesOne() {
    fillWithLateBodiesThatGain(100);

    assertThat(share().tryHold(MIB, WHOLE)).isTrue();
    assertThat(hangUps).isOne();
  }

  private void fillWithLateBodiesThatGain(int bytes) {
    int held = 12 * MIB - 1;
    List<BodyBudget.Share> shares = Stream.generate(this::share).limit(4).toList();
    assertThat(shares).allMatch(share -> share.tryHold(held, WHOLE));
    shares.forEach(share -> share.moved(held - bytes));
    nowMs += Deadline.usualMs(WHOLE) + 1;
    shares.forEach(share -> share.moved(held));
  }

  private BodyBudget.Share share() {
    return budget.new Share(() -> hangUps++);
  }
}
