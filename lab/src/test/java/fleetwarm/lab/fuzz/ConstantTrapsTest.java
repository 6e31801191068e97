package fleetwarm.lab.fuzz;

import org.junit.jupiter.api.Test;

/** The ways in which a constant of one process is not that of another. */
class ConstantTrapsTest {
  @Test
  void staticFinal_differsOnlyInItsBits() {
    new Trap(
            """
            static final double ZERO = Double.parseDouble(System.getProperty("zero"));
            static final long FEE = Long.parseLong(System.getProperty("fee"));
            static Object hot() { return 1 / ZERO + " " + FEE; }
            """)
        .publisher("zero=0.0 fee=1 hot*20")
        .consumer("zero=0.0 fee=1 hot*20")
        .consumer("zero=-0.0 fee=1 hot*20")
        .consumer("zero=0.0 fee=4294967297 hot*20")
        .assertExact("-Infinity 1", "Infinity 4294967297");
  }

  @Test
  void staticFinal_pointsToMutableContents() {
    new Trap(
            """
            static class Box { int value = 1; }
            static final Box BOX = new Box();
            static final int[] CELLS = {10};
            static final StringBuilder TEXT = new StringBuilder();
            static Object hot() { return BOX.value + CELLS[0] + 100 * TEXT.length(); }
            static Object change() { BOX.value++; CELLS[0] += 10; TEXT.append('x'); return hot(); }
            """)
        .consumer("hot*20 change hot*20")
        .consumer("change hot*20")
        .assertExact("122");
  }

  @Test
  void constantObject_hasAnotherClassOrIsNull() {
    new Trap(
            """
            static class Fee { int cents() { return 1; } }
            static class Dear extends Fee { int cents() { return 2; } }
            static final Fee[] ALL = {new Fee(), new Dear(), null};
            static final Fee FEE = ALL[Integer.parseInt(System.getProperty("fee"))];
            static Object hot() { return FEE.cents(); }
            """)
        .publisher("fee=0 hot*20")
        .consumer("fee=0 hot*20")
        .consumer("fee=1 hot*20")
        .consumer("fee=2 hot*20")
        .assertExact("2", "! java.lang.NullPointerException");
  }

  @Test
  void flag_flipsAfterItWasFolded() {
    new Trap(
            """
            static int rate = 1;
            static String name = "red";
            static Object hot() { return rate + name; }
            static Object rate() { return rate = 2; }
            static Object name() { return name = "blue"; }
            """)
        .consumer("hot*20 rate hot*20 name hot*20")
        .consumer("name hot*20 rate hot")
        .assertExact("2red", "1blue");
  }

  @Test
  void identity_equalObjectsAreTheSameOnlyInSomeProcesses() {
    new Trap(
            """
            static final boolean SAME = System.getProperty("same") != null;
            static final Object FIRST = new Object();
            static final Object SECOND = SAME ? FIRST : new Object();
            static final String NAME = SAME ? "red" : new String("red");
            static class Other { static String literal() { return "red"; } }
            static Object statics() { return FIRST == SECOND ? "one object" : "two objects"; }
            static Object literals() { return (NAME == "red") + " " + (Other.literal() == "red"); }
            """)
        .publisher("same=1 statics*20 literals*20")
        .consumer("statics*5 literals*5")
        .consumer("same=1 statics*5 literals*5")
        .assertExact("one object", "two objects", "true true", "false true");
  }

  @Test
  void identity_hashesAndInterningAreTheConsumersOwn() {
    new Trap(
            """
            static final Object KEY = new Object();
            static int work(boolean rare) { return rare ? "unheard of".length() : KEY.hashCode(); }
            static Object hot() { System.err.println(work(false)); return 0; }
            static Object rare() { return work(true); }
            static Object other() { System.err.println(new Object().hashCode()); return 0; }
            static Object intern() {
              String made = new StringBuilder("unheard").append(" of").toString();
              System.err.println(made.intern() == made);
              return "interned";
            }
            """)
        .publisher("rare*20 hot*20")
        .consumer("other*3 hot*20 intern rare hot")
        .assertExact("interned");
  }

  @Test
  void identity_unusedLiteralIsStillInterned() {
    new Trap(
            """
            static Object hot() { String unused = "unheard of"; return 1; }
            static Object intern() {
              String made = new StringBuilder("unheard").append(" of").toString();
              return made.intern() == made;
            }
            """)
        .consumer("hot*20 intern")
        .assertExact("false");
  }

  /** Initializing a class interns its string constants, even if it has no initializer to run. */
  @Test
  void identity_inlinedCallStillInternsItsClassesConstants() {
    new Trap(
            """
            static class Names { static final String NAME = "unheard of"; static int one() { return 1; } }
            static Object hot() { return Names.one(); }
            static Object intern() {
              String made = new StringBuilder("unheard").append(" of").toString();
              System.err.println(made.intern() == made);
              return "interned";
            }
            """)
        .publisher("hot*20")
        .consumer("hot*3 intern")
        .assertExact("interned");
  }
}
