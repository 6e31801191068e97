package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A build with a stale jar, whose class {@code Stale} was compiled when a B was still an A. */
class StaleBuildTest {
  private static final String SERVICE =
      """
      static java.util.function.IntSupplier source = () -> b.A.use(new b.A());
      static Object hot() { return source.getAsInt(); }
      static Object stale() { source = () -> b.Stale.run(1); return "stale"; }
      """;

  private static final String BUILD =
      """
      package b;
      public class A {
        public static A kept;
        public A next;
        public int f = 1;
        public final int m() { return f; }
        public static int use(A a) { return a.m(); }
      }
      public class B { public int g = 7; public static B[] two() { return new B[] {new B(), new B()}; } }
      public class B__old extends A { public static B__old[] two() { return null; } }
      public class Stale { %s public static int run(int n) { %s } }
      """;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          argument | | return A.use(new B%());
          result   | static A make() { return new B%(); } | return A.use(make());
          static   | | A.kept = new B%(); return A.use(A.kept);
          field    | | A a = new A(); a.next = new B%(); return A.use(a.next);
          receiver | | A a = new B%(); return a.m();
          read     | | A a = new B%(); return a.f;
          write    | | A a = new B%(); return a.f = 3;
          join     | | return A.use(n == 0 ? new A() : new B%());
          loop     | | A a = new A(); int sum = 0; for (int i = 0; i < 2; i++) { sum += A.use(a); a = new B%(); } return sum;
          handler  | | A a = new A(); try { a = new B%(); return 1 / (n - 1); } catch (ArithmeticException e) { return A.use(a); }
          element  | | return A.use(B%.two()[n]);
          array    | static int first(A[] all) { return A.use(all[0]); } | return first(B%.two());
          captured | | A a = new B%(); java.util.function.IntSupplier s = () -> A.use(a); return s.getAsInt();
          unused   | | A a = new B%(); return n == 0 ? 1 : 2;
          chosen   | | A a = n == 0 ? new A() : new B%(); return n;
          widened  | | long w = n; B% b = null; if (n == 0) { double d = w; if (d > 1) { w++; } } A a = b; return n == 0 ? 1 : 2;
          referred | static class In { static int go() { return A.use(new B%()); } } | java.util.function.IntSupplier s = In::go; return n;
          """)
  void confusedClass_isRefusedInEveryTier(String way, String members, String statements) {
    String build = BUILD.formatted(members == null ? "" : members, statements);
    Reference reference =
        new Trap(SERVICE, build.replace("%", "__old")).reference("hot*40 stale hot");

    reference.check(Stress.calm(Compiles.NEVER), List.of());
    var entries = reference.check(Stress.calm(Compiles.AT_ONCE), List.of()).published();
    reference.check(Stress.calm(Compiles.NEVER), Pack.offers(entries));

    assertThat(reference.expected().out().lines()).contains("! java.lang.VerifyError");
    checkAsAPlugin(build);
  }

  /** B is a plugin, which is still an A in one edition. Code from there reaches the other too. */
  private static void checkAsAPlugin(String build) {
    String plugins =
        """
        public class B__stale { public int g = 7; public static B__stale[] two() { return new B__stale[] {new B__stale(), new B__stale()}; } }
        public class B__sound extends A { public static B__sound[] two() { return new B__sound[] {new B__sound(), new B__sound()}; } }
        """;
    Trap trap =
        new Trap(
            SERVICE, build.replace("%", "__old").replaceFirst("public class B \\{.*\n", plugins));
    Reference sound = trap.reference("@sound hot*40 stale hot*40");
    Reference stale = trap.reference("@stale hot*40 stale hot*40");

    var entries = sound.check(Stress.calm(Compiles.AT_ONCE), List.of()).published();
    Outcome warm = sound.check(Stress.calm(Compiles.NEVER), Pack.offers(entries));
    stale.check(Stress.calm(Compiles.NEVER), List.of());
    stale.check(Stress.calm(Compiles.AT_ONCE), List.of());
    stale.check(Stress.calm(Compiles.NEVER), Pack.offers(entries));

    assertThat(warm.count("installed_from_cache")).isPositive();
    assertThat(sound.expected().out()).doesNotContain("!");
    assertThat(stale.expected().out().lines()).contains("! java.lang.VerifyError");
  }
}
