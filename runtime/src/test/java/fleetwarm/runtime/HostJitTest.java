package fleetwarm.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a guest sees must not change once the host has compiled the runtime's own code. */
class HostJitTest {
  @TempDir Path folder;

  /** Returns each expression's first value, and then any other that it takes while it is hot. */
  private List<String> values(int rounds, String... expressions) throws Exception {
    StringBuilder cases = new StringBuilder();
    for (int i = 0; i < expressions.length; i++) {
      cases.append("case %d: return %s;\n".formatted(i, expressions[i]));
    }
    String source =
        """
        public class Main {
          static int i = Integer.MIN_VALUE, zero;
          static long j = Long.MIN_VALUE;
          static double d = Double.longBitsToDouble(0x7ff8000000000001L), e = Double.longBitsToDouble(0xfff8000000000002L);
          static float f = Float.intBitsToFloat(0x7fc00001), g = Float.intBitsToFloat(0xffc00002);
          static Object bits(double x) { return Double.doubleToRawLongBits(x) >>> 60 << 4 | Double.doubleToRawLongBits(x) & 15; }
          static Object bits(float x) { return (long) (Float.floatToRawIntBits(x) >>> 28 << 4 | Float.floatToRawIntBits(x) & 15); }
          static Object value(int which) {
            try { switch (which) { %s } } catch (ArithmeticException thrown) { return thrown.getMessage(); }
            return null;
          }
          public static void main(String[] args) {
            for (int which = 0; which < %d; which++) {
              Object last = null;
              for (int round = 0; round < %d; round++) {
                Object next = value(which);
                if (!next.equals(last)) System.out.println(next instanceof Long n ? Long.toHexString(n) : next);
                last = next;
              }
            }
          }
        }
        """
            .formatted(cases, expressions.length, rounds);
    return Programs.compile(source, folder).interpreted("Main").out().lines().toList();
  }

  @Test
  void exactArithmetic_keepsItsMessage() throws Exception {
    assertThat(
            values(
                150_000,
                "Math.addExact(j, j)",
                "Math.multiplyExact(i, i)",
                "Math.negateExact(j)",
                "Math.decrementExact(i)",
                "Math.floorDiv(i, zero)"))
        .containsExactly(
            "long overflow", "integer overflow", "long overflow", "integer overflow", "/ by zero");
  }

  /** Each value is the first and the last hexadecimal digit of a NaN. */
  @Test
  void nan_keepsItsSignAndPayload() throws Exception {
    assertThat(
            values(
                150_000,
                "bits(d + e)",
                "bits(e * d)",
                "bits(d - e)",
                "bits(f + g)",
                "bits(g * f)",
                "bits(-d)",
                "bits(0d / zero)",
                "bits(Math.min(d, e))",
                "bits(Math.max(d, e))",
                "bits(Math.min(f, g))",
                "bits(Math.max(g, f))",
                "bits(Math.abs(g))",
                "bits(Math.fma(e, d, d))"))
        .containsExactly(
            "f2", "71", "71", "f2", "71", "f1", "f0", "71", "71", "71", "f2", "72", "f2");
  }
}
