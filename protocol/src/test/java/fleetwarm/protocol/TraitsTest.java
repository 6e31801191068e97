package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TraitsTest {
  @Test
  void of_textThatWouldBreakALineOrSteerATerminal_staysOneTrait() {
    Traits traits = Traits.of(Map.of("a\tb", "1\nc\t2\u001b[2J\u202e é"));

    assertThat(Traits.parse(traits.text()).text()).isEqualTo("a b\t1 c 2 [2J  é\n");
  }

  @Test
  void of_longValuesThatDifferAtTheirEnds_areCutAndStillDiffer() {
    Traits one = Traits.of(Map.of("options", "😀".repeat(500) + "1"));
    Traits other = Traits.of(Map.of("options", "😀".repeat(500) + "2"));

    assertThat(one.get("options")).hasSizeLessThanOrEqualTo(120).matches("(😀)+\\.{3}\\w+");
    assertThat(one.differences(other)).containsExactly("options");
    assertThat(Traits.parse(one.text()).differences(one)).isEmpty();
  }

  @Test
  void of_thousandsOfTraits_keepsTheFirst() {
    Map<String, String> many = new TreeMap<>();
    for (int i = 1_000; i < 5_000; i++) {
      many.put("jar " + i, "x");
    }

    assertThat(Traits.of(many).text()).hasLineCount(128).startsWith("jar 1000\t");
  }

  @Test
  void compareDistance_sameCodeWithMoreDifferences_isNearerThanOtherCode() {
    Traits own = Traits.parse("code\t1\nheap\t2\noops\tnarrow\n");
    Traits sameCode = Traits.parse("code\t1\nheap\t40\noops\twide\n");
    Traits otherCode = Traits.parse("code\t2\nheap\t2\noops\tnarrow\n");
    Traits withAnAgent = Traits.parse(sameCode.text() + "agent\tx\n");

    assertThat(own.compareDistance(sameCode, otherCode)).isNegative();
    assertThat(own.compareDistance(withAnAgent, sameCode)).isPositive();
    assertThat(own.differences(withAnAgent)).containsExactly("heap", "oops", "agent");
  }
}
