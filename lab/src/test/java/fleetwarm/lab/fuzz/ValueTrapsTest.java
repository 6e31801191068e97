package fleetwarm.lab.fuzz;

import org.junit.jupiter.api.Test;

/** Values that an optimizer may carry past a cast, a store, a handler or a class's loading. */
class ValueTrapsTest {
  @Test
  void cast_thatHasSeenOnlyNull_stillChecks() {
    new Trap(
            """
            static class Ticket { int seat = 12; }
            static Object[] held = {null};
            static Object hot() { Ticket ticket = (Ticket) held[0]; return ticket == null ? 0 : ticket.seat; }
            static Object text() { held[0] = "text"; return hot(); }
            static Object ticket() { held[0] = new Ticket(); return hot(); }
            """)
        .consumer("hot*20 text hot*20 ticket hot*20")
        .consumer("text hot*20 ticket")
        .assertExact("12", "! java.lang.ClassCastException");
  }

  @Test
  void allocation_interruptedByAPlugin_doesEachStepOnce() {
    new Trap(
            """
            public static class Scale { public int of(int amount) { return amount; } }
            public static class Twice__one extends Scale { public int of(int amount) { return 2 * amount; } }
            static class Sum { final int value; Sum(int amount, Scale scale) { value = scale.of(amount); } }
            static String[] names = {"a.Main$Scale"};
            static int drawn;
            static Scale scale() {
              try { return (Scale) Class.forName(names[0]).getDeclaredConstructor().newInstance(); }
              catch (ReflectiveOperationException e) { return null; }
            }
            static Object hot() { return new Sum(++drawn, scale()).value; }
            static Object swap() { return names[0] = "a.Main$Twice"; }
            """)
        .consumer("@one hot*20 swap hot*5")
        .assertExact("20", "42", "50");
  }

  @Test
  void handler_seesTheLocalsOfTheTripThatFailed() {
    new Trap(
            """
            static int[][] cells = {new int[6]};
            static Object hot() {
              int trips = 0;
              long mark = -1;
              String stage = "before";
              try {
                for (int i = 0; i < 6; i++) { mark = i * 5000000000L; stage = "store"; cells[0][i] = i; trips++; stage = "after"; }
                return "done";
              } catch (RuntimeException e) {
                return stage + " " + trips + " " + mark;
              }
            }
            static Object shrink() { cells[0] = new int[3]; return hot(); }
            """)
        .consumer("hot*10 shrink hot*3")
        .assertExact("done", "store 3 15000000000");
  }

  @Test
  void load_rightAfterANarrowStore_isNarrowed() {
    new Trap(
            """
            byte tiny;
            char letter;
            static short small;
            static int[] input = {1};
            static byte[] bytes = {0};
            static Object hot() {
              Main box = new Main();
              int x = input[0];
              box.tiny += x;
              box.letter -= x;
              small = 0;
              small += x;
              bytes[0] = 0;
              bytes[0] += x;
              return box.tiny + " " + (int) box.letter + " " + small + " " + bytes[0];
            }
            static Object large() { input[0] = 0x18080; return hot(); }
            """)
        .consumer("hot*20 large hot*3")
        .assertExact("1 65535 1 1", "-128 32640 -32640 -128");
  }
}
