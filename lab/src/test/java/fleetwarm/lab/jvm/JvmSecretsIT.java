package fleetwarm.lab.jvm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.instance.Sandbox;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The seeder read secrets from its environment, and one more value that was called public. */
class JvmSecretsIT {
  private static final long NUMBER = 0x1234_5678_9ABC_DEF0L;
  private static final String TEXT = "hunter";
  private static final long OPEN_NUMBER = 0x0FED_CBA9_8765_4321L;
  private static final String OPEN = "Secrets.open";

  /** C2 tests for the one class that its call has met, so this can have no entry. */
  private static final String BOUND_TO_GENERATED = "Secrets.boundToGeneratedClass";

  /** With their handles hidden, these would stay slow. Each has a twin that is shared. */
  private static final List<String> THROUGH_HANDLES =
      List.of("Secrets.inHandle", "Secrets.offHeap");

  @AutoClose private static Stage stage;
  private static Guest guest;
  private static String[] methods;
  private static String fingerprint;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("classes", Stage.source("Secrets.java"));
    methods = Stage.methodsIn("Secrets.java");
    Jvm seeder = with(NUMBER, TEXT, OPEN_NUMBER).withOptions("--public", "Secrets$Open").seeder();
    seeder.awaitPublished(methods);
    seeder.awaitPublished(OPEN);
    seeder.awaitPublishedOrRefused(BOUND_TO_GENERATED, "generated at run time");
    for (String method : THROUGH_HANDLES) {
      seeder.awaitPublishedOrRefused(method, "it calls a private handle from \\S+");
    }
    assertThat(seeder.end().status()).isZero();
    fingerprint = seeder.fingerprint();
  }

  @Test
  void pack_holdsOnlyThePublicValue() throws Exception {
    String pack = wholePack();

    assertThat(pack).contains(methods).contains(inCode(OPEN_NUMBER), inClaim(OPEN_NUMBER));
    assertThat(THROUGH_HANDLES).noneMatch(pack::contains);
    assertThat(
            List.of(
                inCode(NUMBER),
                inClaim(NUMBER),
                "" + NUMBER,
                TEXT,
                new String(TEXT.getBytes(UTF_16LE), ISO_8859_1),
                "north-region"))
        .noneMatch(pack::contains);
  }

  /** Any trace of a secret in a claim would keep the code out, and one in the code would show. */
  @Test
  void instance_withItsOwnValues_sharesAllButThePublicOnesCode() throws Exception {
    Guest other = with(77, "own_words", 2);
    Jvm instance = other.instance();

    for (String method : methods) {
      instance.awaitCachedCode(method);
      instance.callCached(method, 1000);
    }
    for (String method : THROUGH_HANDLES) {
      instance.awaitLocalC2(method);
      instance.call(method, 1000);
    }
    instance.awaitExplanation(OPEN, "Open.NUMBER is " + OPEN_NUMBER);

    other.assertSameAsPlain(instance);
  }

  private static Guest with(long number, String text, long open) {
    return guest
        .withVariable("NUMBER", "" + number)
        .withVariable("TEXT", text)
        .withVariable("OPEN", "" + open);
  }

  /** The names, code and claims of all entries, a character for a byte. */
  private static String wholePack() throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(stage.cache),
            FleetKey.read(stage.box.path("config/fleetwarm/fleet.key")),
            Hash.parse(fingerprint),
            "");
    List<Received> entries = new CopyOnWriteArrayList<>();
    try (CacheClient client = CacheClient.start(config, entries::addAll)) {
      Sandbox.await(() -> client.counters().bootNs() != 0);
      StringBuilder all = new StringBuilder();
      entries.forEach(entry -> all.append(entry.routine()).append(text(entry.code())));
      for (int claim = 0; claim < client.catalog().claimCount(); claim++) {
        all.append(text(client.catalog().claim(claim)));
      }
      return all.toString();
    }
  }

  private static String inCode(long number) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return new String(bytes.putLong(number).array(), ISO_8859_1);
  }

  private static String inClaim(long number) {
    return new String(new ByteWriter().signed(number).toByteArray(), ISO_8859_1);
  }

  private static String text(ByteReader bytes) {
    return new String(bytes.raw(bytes.remaining()), ISO_8859_1);
  }
}
