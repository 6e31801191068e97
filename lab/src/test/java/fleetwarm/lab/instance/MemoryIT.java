package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Result;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A guest runs out of memory for what it holds, in every tier alike, and lives on. */
class MemoryIT {
  /** One buffer of this size fits the heap, and two do not. */
  private static final int LARGE = 34_000_000;

  private static final String SOURCE =
      """
      public class Memory {
        static class Link { final Link next; Link(Link next) { this.next = next; } }
        static byte[] held;
        static byte[] make(int size) { return new byte[size]; }
        static int buffer(int size) { return make(size).length; }
        static int same(Object a, Object b) { return a == b ? 1 : 2; }
        static int nest(int depth, int size) { return depth > 0 ? nest(depth - 1, size) : buffer(size); }
        static int drop(byte[] first, int size) { return first.length + nest(5, size); }
        static int fail(int size) { byte[] first = make(size); return first.length / (size - size); }
        static int inTurn(int size) { return buffer(size) + same(null, null) + buffer(size); }
        static int deeper(int size) { return nest(40, size) + nest(20, size); }
        static int local(int size) { byte[] first = make(size); return first.length + buffer(size); }
        static int argument(int size) { return drop(make(size), size); }
        static int thrown(int size) {
          try { return fail(size); } catch (ArithmeticException e) { return buffer(size); }
        }
        static int natives(int size) {
          byte[] first = make(size);
          return first.length + java.util.Arrays.copyOf(new int[0], size / 4).length;
        }
        static int both(int size) { byte[] first = make(size); return buffer(size) + first.length; }
        static int list() { for (Link head = null; ; ) head = new Link(head); }
        static final String SHARED = "shared".repeat(10);
        static Object value(int i) {
          switch (i % 9) {
            case 0: return "text " + i;
            case 1: return (long) i;
            case 2: return new int[3][i % 5];
            case 3: return new StringBuilder().append(SHARED).append(i);
            case 4: return ("a b " + i).split(" ");
            case 5: try { return 1 / (i - i); } catch (ArithmeticException e) { return e; }
            case 6: return new Object[] {SHARED, SHARED, new Link(null) == null}.clone();
            case 7: return (Runnable) () -> make(i);
            default: return make(buffer(i % 300));
          }
        }
        static int count(int most) {
          int count = 0;
          try {
            for (Object[] head = null; count < most; count++) head = new Object[] {head, value(count)};
          } catch (OutOfMemoryError e) { return count; }
          return count;
        }
        static int links(int most) {
          int count = 0;
          try {
            for (Link head = null; count < most; count++) head = new Link(head);
          } catch (OutOfMemoryError e) { return count; }
          return count;
        }
        static StringBuilder text = new StringBuilder("ab");
        static String grow(int size) {
          String large = "x".repeat(size), got = "";
          try { text.append(large); } catch (OutOfMemoryError e) { got += text; }
          try { text.insert(1, large); } catch (OutOfMemoryError e) { got += text; }
          try { text.setLength(size); } catch (OutOfMemoryError e) { got += text; }
          return got + large.length();
        }
        static int intern(int count) {
          String padding = "x".repeat(10_000);
          for (int i = 0; i < count; i++) (padding + i).intern();
          return count;
        }
        public static String handle(String request) {
          int size = Integer.parseInt(request.split(" ")[1]);
          switch (request.split(" ")[0]) {
            case "inTurn": return "" + inTurn(size);
            case "deeper": return "" + deeper(size);
            case "local": return "" + local(size);
            case "argument": return "" + argument(size);
            case "thrown": return "" + thrown(size);
            case "natives": return "" + natives(size);
            case "both": return "" + both(size);
            case "intern": return "" + intern(size);
            case "count": return "" + count(size);
            case "links": return "" + links(size);
            case "grow": return grow(size);
            case "list": return "" + list();
            default: try { return "" + list(); } catch (OutOfMemoryError e) { return "too big"; }
          }
        }
      }
      """;
  private static final String ERROR = "! java.lang.OutOfMemoryError";

  @AutoClose private static Sandbox box;

  @BeforeAll
  static void compile() throws Exception {
    box = new Sandbox();
    box.compile("classes", SOURCE);
  }

  @ParameterizedTest
  @CsvSource({"--interpret-only, 1", "-Dtier=optimized, 30000"})
  void replay_buffersThatAreNeverLiveTogether_fit(String tier, int rounds) throws Exception {
    String round = "inTurn #\ndeeper #\nlocal #\nargument #\nthrown #\nnatives #\nboth #\n";

    List<String> answers =
        replay(tier, round.replace("#", "8").repeat(rounds) + round.replace("#", "" + LARGE));

    assertThat(answers)
        .endsWith("68000001", "68000000", "68000000", "68000000", "34000000", "42500000", ERROR);
    assertThat(box.stat("stats", "compiled_locally") > 0).isEqualTo(rounds > 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--interpret-only", "-Dtier=optimized"})
  void replay_smallObjectsFillTheHeap_throwsAndGoesOn(String tier) throws Exception {
    assertThat(replay(tier, "caught 0\nlist 0\nlocal 1\n")).containsExactly("too big", ERROR, "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--interpret-only", "-Dtier=optimized"})
  void replay_internsMoreThanTheHeapHolds_keepsNone(String tier) throws Exception {
    assertThat(replay(tier, "intern 20000\n")).containsExactly("20000");
  }

  @Test
  void replay_builderOutgrowsTheHeap_staysAsItWas() throws Exception {
    assertThat(replay("-Xmx8m", "-Dtier=optimized", "grow 5000000\n"))
        .containsExactly("ababab5000000");
  }

  @Test
  void replay_anyTierAndCollector_runsOutAtTheSameObject() throws Exception {
    String requests = "count 100\n".repeat(2000) + "count 9999999\n".repeat(2);

    List<String> interpreted = replay("-Xmx8m", "--interpret-only", requests);

    assertThat(Integer.parseInt(interpreted.get(2000))).isBetween(10_000, 100_000);
    assertThat(interpreted.get(2001)).isEqualTo(interpreted.get(2000));
    assertThat(replay("-Xmx8m", "-Dtier=optimized", requests)).isEqualTo(interpreted);
    assertThat(replay("-Xmx8m -XX:+UseG1GC", "-Dtier=optimized", requests)).isEqualTo(interpreted);
  }

  @Test
  void replay_smallObjects_takeWhatTheyDoOnTheStockJvm() throws Exception {
    int statics = 104 + 64; // A string and a builder.

    assertThat(replay("-Xmx8m", "-Dtier=optimized", "links 9999999\n"))
        .containsExactly("" + ((8 << 20) - statics) / 16);
  }

  @Test
  void replay_hostHeapIsTheLimit_runsOutAtTheSameObject() throws Exception {
    String requests = "count 9999999\n";

    assertThat(replay("-XX:MaxHeapSize=96m", "-Dtier=optimized", requests))
        .isEqualTo(replay("-XX:MaxHeapSize=96m", "--interpret-only", requests));
  }

  private static List<String> replay(String tier, String requests) throws Exception {
    return replay("-Xms64m -Xmx64m -Xmn16m", tier, requests);
  }

  private static List<String> replay(String heap, String tier, String requests) throws Exception {
    Files.writeString(box.path("requests"), requests);
    String script = "exec \"$0\" replay \"$1\" --stats stats -cp classes Memory <requests";
    Result result =
        box.start(
                Map.of("FLEETWARM_JAVA_OPTS", heap),
                List.of("sh", "-c", script, Sandbox.LAUNCHER, tier))
            .endInput();
    assertThat(result.status()).as(result.err()).isZero();
    return result.out().lines().toList();
  }
}
