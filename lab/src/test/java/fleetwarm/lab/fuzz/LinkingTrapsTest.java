package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plugins that were compiled against an older build, in which each name with a % was different. */
class LinkingTrapsTest {
  private static final String SERVICE =
      """
      static java.util.function.IntSupplier plugin = () -> 0;
      static Object hot() { return plugin.getAsInt(); }
      static Object load() throws Exception {
        plugin = (java.util.function.IntSupplier) Class.forName("p.P").getDeclaredConstructor().newInstance();
        return "loaded";
      }
      """;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          method now final       | class B% { public int m() { return 1; } } | class B { public final int m() { return 1; } } | extends B% | public int m() { return 2; } | m() | IncompatibleClassChangeError
          class now final        | class B% {} | final class B {} | extends B% | | 1 | IncompatibleClassChangeError
          class now sealed       | class B% {} | sealed class B {} final class C extends B {} | extends B% | | 1 | IncompatibleClassChangeError
          class now interface    | class B% {} | interface B {} | extends B% | | 1 | IncompatibleClassChangeError
          superclass now hidden  | class B% {} | class A {} class B {} | extends B% | | 1 | IllegalAccessError
          superclass gone        | class B% {} | class A {} | extends B% | | 1 | NoClassDefFoundError
          class gone             | class B% {} | class A {} | | | new B%().hashCode() | NoClassDefFoundError
          class now hidden       | class B% {} | class A {} class B {} | | | new B%[1].length | IllegalAccessError
          owner now interface    | class B% { public static int m() { return 1; } } | interface B { static int m() { return 1; } } | | | B%.m() | IncompatibleClassChangeError
          method gone            | class B% { public int m() { return 1; } } | class B {} | | | new B%().m() | NoSuchMethodError
          method now private     | class B% { public int m() { return 1; } } | class B { private int m() { return 1; } } | | | new B%().m() | IllegalAccessError
          field gone             | class B% { public int f; } | class B {} | | | new B%().f | NoSuchFieldError
          field now final        | class B% { public int f; } | class B { public final int f = 1; } | | | new B%().f = 2 | IllegalAccessError
          static now final       | class B% { public static int f; } | class B { public static final int f = 1; } | | | B%.f = 2 | IllegalAccessError
          referenced method gone | class B% { public static int m() { return 1; } } | class B {} | | | (Runnable) B%::m == null ? 1 : 2 | NoSuchMethodError
          subclass no longer     | class A% { public int f; } public class B% extends A% {} | class A { public int f; } public class B { int g = 7; } | | static int f(A% a) { return a.f; } | f(new B%()) | VerifyError
          superclass gains equals| class B% {} | class B { public boolean equals(Object o) { return true; } } | extends B% | | super.equals(null) ? 7 : 1 | 7
          enum drops a constant  | enum B% { X, Y } | enum B { Y } | | | switch (B%.Y) { case X -> 1; case Y -> 7; } | 7
          other interface only   | interface A% { int m(); } public interface B% extends A% {} public class C% implements B% { public int m() { return 1; } } | interface A { int m(); } public interface B extends A {} public class C implements A { public int m() { return 1; } } | | | ((B%) new C%()).m() | IncompatibleClassChangeError
          implemented, not public| interface B% { static int on(B% b) { return 1; } } | interface B { int m(); static int on(B b) { return b.m(); } } | | static class C implements B% { int m() { return 2; } } | B%.on(new C()) | IllegalAccessError
          not implemented        | interface B% { static int on(B% b) { return 1; } } | interface B { int m(); static int on(B b) { return b.m(); } } | | static class C implements B% {} | B%.on(new C()) | AbstractMethodError
          conflict in final class| interface A% { default int m() { return 1; } } public interface B% {} | interface A { default int m() { return 1; } } public interface B { default int m() { return 2; } } | | static final class C implements A%, B% {} static int m() { try { return new C().m(); } catch (IncompatibleClassChangeError e) { return 7; } } | m() | 7
          inherited clone        | interface A% { Object clone(); } public interface B% extends A% {} | interface A { Object clone(); } public interface B extends A {} | | | (int) ((B%) () -> 7).clone() | 7
          """)
  void plugin_linksAsOnTheStockJvm(
      String change,
      String older,
      String newer,
      String header,
      String members,
      String use,
      String result) {
    String plugin =
        "package p; import b.*; public class P__one %s implements java.util.function.IntSupplier { %s public int getAsInt() { return %s; } }\n"
            .formatted(header == null ? "" : header, members == null ? "" : members, use);
    Trap trap =
        new Trap(
            SERVICE,
            "package b; public " + older.replace("%", "__old") + " public " + newer + "\n",
            plugin.replace("%", "__old"));

    Reference reference = trap.reference("@one hot*20 load hot*20 load");
    var entries = reference.check(Stress.calm(Compiles.AT_ONCE), List.of()).published();
    reference.check(Stress.calm(Compiles.NEVER), Pack.offers(entries));

    assertThat(reference.expected().out().lines())
        .contains(result.endsWith("Error") ? "! java.lang." + result : result);
  }

  @Test
  void privateMember_isRefusedToAClassThatLeftTheNest() {
    new Trap(
            """
            static Object hot() { return b.Nest__old.Member.peek(); }
            """,
            """
            package b;
            public class Nest { private static int secret = 7; }
            public class Nest__old {
              private static int secret;
              public static class Member { public static int peek() { return secret; } }
            }
            """)
        .consumer("@old hot*20")
        .assertExact("! java.lang.IllegalAccessError");
  }

  @Test
  void methodReference_hasOneClassForEachPlace() {
    new Trap(
            """
            static void audit() {}
            static Runnable one() { return Main::audit; }
            static Runnable other() { return Main::audit; }
            static Runnable bound(Object o) { return o::hashCode; }
            static Runnable alsoBound(Object o) { return o::hashCode; }
            static Object hot() {
              return (one() == one()) + " " + (one() == other()) + " "
                  + (bound("").getClass() == alsoBound("").getClass());
            }
            """)
        .consumer("hot*20")
        .assertExact("true false false");
  }
}
