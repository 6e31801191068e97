package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A damaged entry is refused and counted, and the instance goes on to answer as it should. */
class BadEntryTest {
  private final Trap trap =
      new Trap(
          """
          static final int RATE = Integer.parseInt("3");
          static final int[] calls = {0};
          static Object hot() { return RATE * ++calls[0]; }
          """);
  private final Reference consumer = trap.reference("hot*3");
  private final Published good =
      trap.publish("hot*20").published().stream()
          .filter(entry -> entry.name().contains(".hot("))
          .findFirst()
          .orElseThrow();

  @Test
  void entry_undamaged_isInstalled() {
    assertThat(offer(good).count("installed_from_cache")).isOne();
  }

  @Test
  void code_truncatedOrExtended_isRefused() {
    for (int length = 0; length < good.payload().length + 3; length++) {
      if (length != good.payload().length) {
        assertRefused(withPayload(Arrays.copyOf(good.payload(), length)));
      }
    }
  }

  /** The first byte only ranks variants, and any value of it is right. */
  @Test
  void code_withAnyByteCorrupted_isRefused() {
    for (int at = 1; at < good.payload().length; at++) {
      byte[] payload = good.payload().clone();
      payload[at] ^= (byte) (1 << at % 8);
      assertRefused(withPayload(payload));
    }
  }

  @Test
  void claim_ofUnknownKind_isRefused() {
    assertRefused(withClaim(new byte[] {(byte) 200, 1, 'a'}));
  }

  @Test
  void claim_truncatedOrExtended_isRefused() {
    for (byte[] claim : good.parts().get(0)) {
      for (int length = 0; length < claim.length + 3; length++) {
        if (length != claim.length) {
          assertRefused(withClaim(Arrays.copyOf(claim, length)));
        }
      }
    }
  }

  @Test
  void entry_behindADamagedVariant_isStillInstalled() {
    Outcome outcome = offer(withPayload(new byte[] {9, 9}), good);

    assertThat(outcome.count("rejected")).isOne();
    assertThat(outcome.count("installed_from_cache")).isOne();
  }

  @Test
  void decoders_onMutatedBytesUnderAMemoryCap_onlyEverRefuse()
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process fuzzer =
        new ProcessBuilder(
                java,
                "-Xmx48m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                DecoderFuzzer.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(fuzzer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(fuzzer.waitFor()).as(output).isZero();
    assertThat(output).matches("[1-9]\\d+ refused, [1-9]\\d+ accepted\\s*");
  }

  private Published withPayload(byte[] payload) {
    return new Published(good.name(), payload, good.parts());
  }

  private Published withClaim(byte[] claim) {
    List<List<byte[]>> parts = new ArrayList<>(good.parts());
    parts.add(List.of(claim));
    return new Published(good.name(), good.payload(), parts);
  }

  private Outcome offer(Published... entries) {
    return consumer.check(Stress.calm(Compiles.NEVER), Pack.offers(List.of(entries)));
  }

  private void assertRefused(Published entry) {
    Outcome outcome = offer(entry);
    assertThat(outcome.count("installed_from_cache")).isZero();
    assertThat(outcome.count("rejected_malformed")).isOne();
    assertThat(outcome.count("rejected")).isOne();
  }
}
