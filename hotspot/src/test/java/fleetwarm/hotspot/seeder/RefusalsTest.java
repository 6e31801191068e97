package fleetwarm.hotspot.seeder;

import static fleetwarm.hotspot.capture.Refused.because;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.capture.Refusal.Reason;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  private final Refusals refusals = new Refusals();

  @Test
  void refusalThatIsTriedAgain_isCountedApart_andForgottenOnceTheMethodIsShared() {
    refusals.add("Bank.pay()V", because(Reason.PRIVATE, "it read a key"), /* again= */ true);
    refusals.add("Bank.log()V", because(Reason.OBJECT, "it holds a logger"), /* again= */ false);
    assertThat(refusals.explain("pay")).contains("it read a key; it is compiled again");

    refusals.shared("Bank.pay()V");

    assertThat(refusals.explain("Bank"))
        .isEqualTo("Bank.log()V\n  is not shared: it holds a logger\n");
    assertThat(statistics()).isEqualTo(Map.of("recompiled", 1L, "not_shared_object", 1L));
  }

  @Test
  void codeForALoop_isCountedButSaysNothingOfItsMethod() {
    refusals.add("Bank.run()V", because(Reason.LOOP, "one loop"), /* again= */ false);

    assertThat(refusals.explain("run")).startsWith("It has refused no method whose name");
    assertThat(statistics()).containsEntry("not_shared_loop", 1L);
  }

  @Test
  void manyRefusals_areAllCounted_andFewListed() {
    for (int i = 0; i < 10_000; i++) {
      refusals.add("Rule" + i + ".run()V", because(Reason.GENERATED, "made"), /* again= */ false);
    }

    assertThat(statistics()).containsEntry("not_shared_generated", 10_000L);
    assertThat(refusals.explain("").lines())
        .hasSizeLessThan(100)
        .last()
        .asString()
        .endsWith("more.");
    assertThat(refusals.explain("Rule9999.")).startsWith("It has refused no method");
  }

  private Map<String, Number> statistics() {
    Map<String, Number> statistics = new HashMap<>();
    refusals.addTo(statistics);
    return statistics;
  }
}
