package fleetwarm.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.runtime.model.InternedStrings;
import org.junit.jupiter.api.Test;

class InternedStringsTest {
  private final InternedStrings strings = new InternedStrings();

  @Test
  void intern_recentTextAfterACollection_isStillTheEarlierString() {
    strings.intern(text(1));
    System.gc();

    String again = text(1);
    assertThat(strings.intern(again)).isEqualTo(again).isNotSameAs(again);
  }

  @Test
  void intern_oldTextThatTheGuestHolds_isStillThatString() {
    String held = strings.intern(text(0));
    for (int i = 1; i < 100_000; i++) {
      strings.intern(text(i));
    }
    System.gc();

    assertThat(strings.intern(text(0))).isSameAs(held);
    assertThat(strings.literal(text(0))).isSameAs(held);
  }

  private static String text(int number) {
    return "text " + number;
  }
}
