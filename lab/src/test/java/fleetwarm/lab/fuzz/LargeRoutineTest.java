package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.lab.fuzz.process.Stress.Exits;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Routines on both sides of the limits of the code's form, which generated programs never reach.
 * Past a limit the optimizer may give up, but no operand may wrap around.
 */
class LargeRoutineTest {
  @ParameterizedTest
  @ValueSource(ints = {300, 2500})
  void routine_withManyLiveLocals(int count) {
    assertExact("", repeated(count, "int x%1$d = s = ~s + 1;") + repeated(count, "s += x%1$d;"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 4200})
  void routine_withManyConstants(int count) {
    assertExact("", repeated(count, "s = s * 3 ^ 1%1$d;"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 4200})
  void routine_withManySymbols(int count) {
    assertExact("", repeated(count, "s += \"%1$d\".hashCode();"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 4097})
  void object_withManyFields(int count) {
    String last = "box.f" + (count - 1);
    assertExact(
        "static class Box {" + repeated(count, "int f%1$d;") + "} static Box box = new Box();",
        "box.f0 = 7; " + last + " += s; s = box.f0 + " + last + ";");
  }

  @Test
  void loop_longerThanAShortJump() {
    assertExact("", "for (int i = 0; i < 3; i++) {" + repeated(3000, "if (s > i) s ^= 7;") + "}");
  }

  @Test
  void switch_withManyCases() {
    assertExact("", "switch (s * 97) {" + repeated(2000, "case %1$d: s += %1$d; break;") + "}");
  }

  @Test
  void call_withTheMostArguments() {
    assertExact(
        "static long take("
            + repeated(127, "long p%1$d,")
            + "int last) { return last"
            + repeated(127, " * 3 + p%1$d")
            + "; }",
        "s = (int) take(" + repeated(127, "s + %1$d,") + "s);");
  }

  private static String repeated(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
  }

  /** The statements work on an int {@code s}, which differs in every request. */
  private static void assertExact(String members, String statements) {
    Reference reference =
        new Trap(
                members
                    + "static int calls; static Object hot() { int s = ++calls; "
                    + statements
                    + " return s; }")
            .reference("hot*25");
    Outcome local = reference.check(Stress.calm(Compiles.AT_ONCE), List.of());
    Stress leaving = Stress.calm(Compiles.NEVER).exiting(Exits.AT_RANDOM, 1);
    Outcome cached = reference.check(leaving, Pack.offers(local.published()));

    assertThat(local.count("compiled_locally") + local.count("compiles_failed")).isPositive();
    assertThat(cached.count("rejected_malformed")).isZero();
  }
}
