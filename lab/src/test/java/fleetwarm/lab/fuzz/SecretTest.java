package fleetwarm.lab.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.app.tiering.Payload;
import fleetwarm.codec.ByteReader;
import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.code.CodePrinter;
import fleetwarm.sharing.Offer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What came from outside the build, or was computed from it, leaves no trace in entries. */
class SecretTest {
  private final Trap trap =
      new Trap(
          """
          static final String TOKEN = System.getProperty("secret");
          static final Object BOXED = TOKEN;
          static String header = "Bearer " + TOKEN;
          static Object hot() {
            int sum = TOKEN.length() + TOKEN.hashCode() + TOKEN.charAt(2) + BOXED.hashCode();
            switch (TOKEN) { case "guest" -> sum++; default -> sum--; }
            return (TOKEN.equals(header) || TOKEN == BOXED ? header + TOKEN : "") + sum;
          }
          """);

  @Test
  void entries_decoded_nameTheStaticButNotItsText() {
    String secret = "correct-horse";

    String decoded = decode(trap.publish("public=open secret=" + secret + " hot*20").published());

    assertThat(decoded)
        .contains("a.Main.TOKEN", "a.Main.header")
        .doesNotContain(
            secret, new String(secret.getBytes(UTF_16LE), ISO_8859_1), "" + secret.hashCode());
  }

  /** Stricter than a search: not even its length or a character of it can have been folded. */
  @Test
  void entries_ofInstancesWithDifferentSecrets_areEqual() {
    assertThat(decode(trap.publish("public=open secret=correct-horse hot*20").published()))
        .isEqualTo(decode(trap.publish("public=open secret=battery hot*20").published()));
  }

  /** Each class Leak takes the secret, or a request's text, to its N by another way. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "static final long N = Long.parseLong(secret());",
        "static final int N = secret().hashCode();",
        "static final int N = secret().length();",
        "static final char N = secret().charAt(0);",
        "static final double N = Math.sqrt(Integer.parseInt(secret()));",
        "static int N = Integer.parseInt(secret());",
        "static final boolean N = secret().length() > 5;",
        "static final Object O = secret().length() > 5 ? \"long\" : (Object) 1;"
            + " static final int N = O.hashCode();",
        "static final int A, N; static { String s = secret(); A = 1; N = s.length(); }",
        "static int N; static { while (N < secret().length()) N++; }",
        "static final int[] A = {0}; static final int B = A[0] = secret().length();"
            + " static final int N = A[0];",
        "static final int N = Holder.TEXT.length();",
        "static final int N = Holder.LENGTH + 1;",
        "static final int N = CELLS[0];",
        "static final int N = TEXT.length();",
        "static final int N = written;",
        "static final int N = (Integer) cell();",
        "static final int N = (Integer) length();",
        "static final int[] A = {0}; static final int N = A[Poke.ZERO];"
            + " static class Poke { static int ZERO; static { A[0] = secret().length(); } }",
        "static int N; static { try { Bad.touch(); } catch (Error e) { N = e.getMessage().length(); } }"
            + " static class Bad { static { if (true) throw new Error(secret()); } static void touch() {} }",
        "static final int N = new Object().hashCode();"
      })
  void entries_staticComputedFromOutside_areEqual(String members) {
    Trap leak =
        new Trap(
            """
            static final int[] CELLS = {0};
            static final StringBuilder TEXT = new StringBuilder();
            static int written;
            static class Holder {
              static final String TEXT = secret();
              static final int LENGTH = TEXT.length();
            }
            static String secret() { return System.getProperty("secret"); }
            static Object cell() { return CELLS[0]; }
            static Object length() { return Holder.LENGTH; }
            static Object fill() {
              TEXT.setLength(0);
              CELLS[0] = written = TEXT.append(secret()).length();
              return Holder.TEXT;
            }
            static class Leak { %s }
            static Object hot() { return ("" + Leak.N).isEmpty(); }
            """
                .formatted(members));

    String entries =
        decode(leak.publish("public=open secret=4711 cell*80 length*80 fill hot*20").published());

    assertThat(entries)
        .containsPattern("get_static .*Leak.N")
        .isEqualTo(
            decode(
                leak.publish("public=open secret=90210777 cell*80 length*80 fill hot*20")
                    .published()));
  }

  @Test
  void entries_staticsOfTheBuildBesideASecret_areStillFolded() {
    Trap mixed =
        new Trap(
            """
            enum Size { SMALL, LARGE }
            static final int PIN = Integer.parseInt(System.getProperty("secret"));
            static final int UNSET = System.getProperty("unset") == null ? 7 : 9;
            static final int OPEN = Integer.parseInt(System.getProperty("open")) + UNSET;
            static final int[] TABLE = {5, 6};
            static final int CELL = TABLE[1];
            static final int SIZES = Size.values().length;
            static Object hot() { return PIN + UNSET + OPEN + CELL + SIZES; }
            """);

    assertThat(decode(mixed.publish("public=open secret=4711 open=1 hot*20").published()))
        .contains("UNSET is 7", "OPEN is 8", "CELL is 6", "SIZES is 2")
        .doesNotContain("PIN is");
  }

  @Test
  void entries_ofAnInstanceWithItsOwnNumber_serveEveryOtherAtOnce() {
    Trap shard =
        new Trap(
            """
            static final int SHARD = Integer.parseInt(System.getProperty("secret"));
            static Object hot() { return SHARD * 3; }
            """);
    List<Offer> offers = Pack.offers(shard.publish("public=open secret=1001 hot*20").published());

    Outcome other =
        shard
            .reference("public=open secret=1002 hot*20")
            .check(Stress.calm(Compiles.NEVER), offers);

    assertThat(other.count("installed_from_cache")).isPositive();
    assertThat(other.count("rejected")).isZero();
  }

  private static String decode(List<Published> entries) {
    StringBuilder text = new StringBuilder();
    for (Published entry : entries) {
      text.append(entry.name()).append(new String(entry.payload(), ISO_8859_1));
      text.append(CodePrinter.print(Payload.read(new ByteReader(entry.payload())).code()));
      for (byte[] claim : entry.parts().stream().flatMap(List::stream).toList()) {
        text.append(new String(claim, ISO_8859_1));
        text.append(new ClaimKinds().read(new ByteReader(claim)).describe()).append('\n');
      }
    }
    return text.toString();
  }
}
