package fleetwarm.lab.fuzz;

import org.junit.jupiter.api.Test;

/** The ways in which a call that seems to have one target has another, or none. */
class HierarchyTrapsTest {
  @Test
  void call_defaultMethodChangesTargetWithoutDeclaration() {
    new Trap(
            """
            interface Fee { default int cents() { return 1; } }
            interface Premium extends Fee { default int cents() { return 2; } }
            static class Plain implements Fee {}
            static class Gold extends Plain implements Premium {}
            static Fee[] fees = {new Plain()};
            static Object hot() { return fees[0].cents(); }
            static Object gold() { fees[0] = new Gold(); return hot(); }
            """)
        .consumer("hot*20 gold hot*20")
        .consumer("gold hot*20")
        .assertExact("2");
  }

  @Test
  void call_reabstractedMethodStillThrows() {
    new Trap(
            """
            interface Fee { default int cents() { return 1; } }
            interface Redone extends Fee { int cents(); }
            interface Redone__old {}
            static class Plain implements Fee {}
            static class Stale implements Redone__old {}
            static Fee[] fees = {new Plain()};
            static Object hot() { return fees[0].cents(); }
            static Object stale() { fees[0] = (Fee) new Stale(); return hot(); }
            """)
        .consumer("hot*20 stale hot*20")
        .consumer("stale hot*20")
        .assertExact("! java.lang.AbstractMethodError");
  }

  @Test
  void call_conflictingDefaultsStillThrow() {
    new Trap(
            """
            interface Fee { default int cents() { return 1; } }
            interface Rival { default int cents() { return 2; } }
            interface Rival__old {}
            static class Plain implements Fee {}
            static class Torn implements Fee, Rival__old {}
            static Fee[] fees = {new Plain()};
            static Object hot() {
              try { return fees[0].cents(); } catch (IncompatibleClassChangeError e) { return "torn"; }
            }
            static Object torn() { fees[0] = new Torn(); return hot(); }
            """)
        .consumer("hot*20 torn hot*20")
        .consumer("torn hot*20")
        .assertExact("torn");
  }

  @Test
  void call_sameNameWithoutOverriding() {
    new Trap(
            """
            public static class Rule {
              int local() { return 1; }
              private int own() { return 10; }
              static int shared() { return 100; }
              int all() { return local() + own() + shared(); }
            }
            public static class Near extends b.Far {
              int local() { return 3; }
            }
            static Rule[] rules = {null};
            static Object far() { rules[0] = new b.Far(); return hot(); }
            static Object near() { rules[0] = new Near(); return hot(); }
            static Object hot() { return rules[0].all(); }
            """,
            """
            package b;
            public class Far extends a.Main.Rule {
              int local() { return 2; }
              private int own() { return 20; }
              static int shared() { return 200; }
            }
            """)
        .publisher("far hot*20")
        .consumer("far hot*20 near hot*20")
        .consumer("near hot*20 far hot*20")
        .assertExact("111", "113");
  }

  @Test
  void call_devirtualizedKeepsNullCheck() {
    new Trap(
            """
            interface Fee { int cents(); }
            static class Plain implements Fee { public int cents() { return 1; } }
            static Fee[] fees = {new Plain()};
            static Object hot() { return fees[0].cents(); }
            static Object clear() { fees[0] = null; return hot(); }
            """)
        .consumer("hot*20 clear hot*20")
        .assertExact("! java.lang.NullPointerException");
  }

  /** The verifier lets any object pass for an interface, so only the call can notice. */
  @Test
  void call_devirtualizedKeepsInterfaceCheck() {
    new Trap(
            """
            interface Fee { int cents(); }
            static class Plain implements Fee { public int cents() { return 1; } }
            static class Former {}
            static class Former__old implements Fee { public int cents() { return 2; } }
            static class Box { Fee fee = new Plain(); }
            static Box box = new Box();
            static Object hot() { return box.fee.cents(); }
            static Object former() { box.fee = new Former__old(); return hot(); }
            """)
        .consumer("hot*20 former hot*20")
        .consumer("former hot*20")
        .assertExact("! java.lang.IncompatibleClassChangeError");
  }

  @Test
  void call_noImplementorYetInYoungProcess() {
    new Trap(
            """
            interface Fee { int cents(); }
            static class Old implements Fee { public int cents() { return 1; } }
            static class Young implements Fee { public int cents() { return 2; } }
            static Fee[] fees = {null};
            static Object hot() { return fees[0] == null ? 0 : fees[0].cents(); }
            static Object old() { fees[0] = new Old(); return hot(); }
            static Object young() { fees[0] = new Young(); return hot(); }
            """)
        .publisher("hot*3 old hot*20")
        .consumer("hot*20 young hot*20")
        .consumer("hot*20 old hot*20 young hot")
        .assertExact("0", "2");
  }

  @Test
  void call_expectedTargetIsAnAbsentOrDifferentPlugin() {
    new Trap(
            """
            public interface Fee { int cents(); }
            public static class Plugin__one implements Fee { public int cents() { return 1; } }
            public static class Plugin__two implements Fee { public int cents() { return 2; } }
            static Fee[] fees = {null};
            static Object hot() { return fees[0].cents(); }
            static Object load() throws Exception {
              return (fees[0] = (Fee) Class.forName("a.Main$Plugin").getDeclaredConstructor().newInstance()) != null;
            }
            """)
        .publisher("@one load hot*20")
        .consumer("@one hot*3 load hot*20")
        .consumer("@two load hot*20")
        .consumer("@none load hot*20")
        .assertExact("2", "! java.lang.ClassNotFoundException");
  }

  @Test
  void invalidation_comesBeforeTheNewClassRunsCode() {
    new Trap(
            """
            static class Fee { int cents() { return 1; } }
            static class Late extends Fee {
              static { fees[0] = new Late(); System.out.println("early " + hot()); }
              int cents() { return 2; }
            }
            static Fee[] fees = {new Fee()};
            static Object hot() { return fees[0].cents(); }
            static Object late() { new Late(); return hot(); }
            """)
        .consumer("hot*20 late hot*20")
        .assertExact("early 2");
  }

  /** The subclass's own initializer has not begun when its superclass's makes an instance. */
  @Test
  void invalidation_comesBeforeTheNewClassHasInstances() {
    new Trap(
            """
            static class Fee { int cents() { return 1; } }
            abstract static class Middle extends Fee {
              static { fees[0] = new Late(); System.out.println("early " + hot()); }
            }
            static class Late extends Middle { int cents() { return 2; } }
            static Fee[] fees = {new Fee()};
            static Object hot() { return fees[0].cents(); }
            static Object late() { new Late(); return hot(); }
            """)
        .consumer("hot*20 late hot*20")
        .assertExact("early 2");
  }
}
