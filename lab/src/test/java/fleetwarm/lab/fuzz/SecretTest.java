package fleetwarm.lab.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.app.tiering.Payload;
import fleetwarm.codec.ByteReader;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.code.CodePrinter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A string from an instance's settings leaves no trace in its entries. */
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

    String decoded = decode(trap.publish("secret=" + secret + " hot*20").published());

    assertThat(decoded)
        .contains("a.Main.TOKEN", "a.Main.header")
        .doesNotContain(
            secret, new String(secret.getBytes(UTF_16LE), ISO_8859_1), "" + secret.hashCode());
  }

  /** Stricter than a search: not even its length or a character of it can have been folded. */
  @Test
  void entries_ofInstancesWithDifferentSecrets_areEqual() {
    assertThat(decode(trap.publish("secret=correct-horse hot*20").published()))
        .isEqualTo(decode(trap.publish("secret=battery hot*20").published()));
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
