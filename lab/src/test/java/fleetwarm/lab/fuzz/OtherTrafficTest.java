package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.sharing.Offer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Code whose profile was of other traffic is replaced, and the replacing comes to an end. */
class OtherTrafficTest {
  private static final Stress CALM = Stress.calm(Compiles.AT_ONCE);

  private final Trap trap =
      new Trap(
          "static final int[] mix = {0}; static Object next() { return ++mix[0]; }"
              + "static Object hot() {"
              + IntStream.range(0, 20)
                  .mapToObj(mix -> "if (mix[0] == %d) return %d;".formatted(mix, mix))
                  .collect(Collectors.joining())
              + "return -1; }");

  @Test
  void entry_thatKeepsExiting_isReplacedByLocalCode() {
    List<Offer> offers = GateTrapsTest.only("hot", trap.publish("hot*20"));

    Outcome brief = trap.reference("next hot*500").check(CALM, offers);
    Outcome lengthy = trap.reference("next hot*5000").check(CALM, offers);

    assertThat(brief.count("installed_from_cache")).isOne();
    assertThat(brief.count("discarded_for_exits")).isOne();
    assertThat(lengthy.count("frames_deoptimized")).isEqualTo(brief.count("frames_deoptimized"));
    assertThat(lengthy.count("compiled_locally")).isEqualTo(brief.count("compiled_locally"));
  }

  @Test
  void index_thatTurnsBadAfterTheCompile_isCompiledAgainOnce() {
    Trap bands =
        new Trap(
            """
            static final int[] index = {0};
            static Object next() { return ++index[0]; }
            static Object hot() {
              try { return index[index[0]]; } catch (ArrayIndexOutOfBoundsException e) { return -1; }
            }
            """);

    Outcome brief = bands.reference("hot*300 next hot*500").check(CALM, List.of());
    Outcome lengthy = bands.reference("hot*300 next hot*5000").check(CALM, List.of());

    assertThat(brief.count("discarded_for_exits")).isPositive();
    assertThat(lengthy.count("compiled_locally")).isEqualTo(brief.count("compiled_locally"));
  }

  @Test
  void flags_thatFlipOneAfterAnother_endInCodeThatFoldsNone() {
    Trap flags =
        new Trap(
            """
            static int a, b, c, d;
            static Object hot() { return a + b + c + d; }
            static Object a() { return ++a; }
            static Object b() { return ++b; }
            static Object c() { return ++c; }
            static Object d() { return ++d; }
            """);

    Outcome outcome =
        flags.reference("hot*50 a hot*50 b hot*50 c hot*50 d hot*50").check(CALM, List.of());

    assertThat(outcome.count("invalidated")).isEqualTo(2);
  }

  @Test
  void traffic_thatKeepsShifting_endsInCodeThatGuessesNothing() {
    Outcome brief = trap.reference("hot*300 next ".repeat(10).trim()).check(CALM, List.of());
    Outcome lengthy = trap.reference("hot*300 next ".repeat(17).trim()).check(CALM, List.of());

    assertThat(brief.count("discarded_for_exits")).isGreaterThan(1);
    assertThat(lengthy.count("frames_deoptimized")).isEqualTo(brief.count("frames_deoptimized"));
  }
}
