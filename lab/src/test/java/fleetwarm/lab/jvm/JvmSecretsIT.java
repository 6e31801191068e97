package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.CLOSED_NUMBER;
import static fleetwarm.lab.jvm.SeededShop.CLOSED_TEXT;
import static fleetwarm.lab.jvm.SeededShop.OPEN_NUMBER;
import static fleetwarm.lab.jvm.SeededShop.SIGN;
import static fleetwarm.lab.jvm.SeededShop.STAMP;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The seeder read three values from its environment into statics, and one was called public. */
class JvmSecretsIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  @Test
  void pack_holdsOnlyThePublicValue() throws Exception {
    String pack = wholePack();

    assertThat(pack).contains(SIGN, inCode(OPEN_NUMBER), inClaim(OPEN_NUMBER));
    assertThat(
            List.of(
                inCode(CLOSED_NUMBER),
                inClaim(CLOSED_NUMBER),
                "" + CLOSED_NUMBER,
                CLOSED_TEXT.substring(0, 8),
                new String(CLOSED_TEXT.substring(0, 8).getBytes(UTF_16LE), ISO_8859_1)))
        .noneMatch(pack::contains);
  }

  @Test
  void instance_withItsOwnValues_sharesAllButThePublicOnesCode() throws Exception {
    Guest guest =
        shop.with().withVariable("CLOSED_NUMBER", "77").withVariable("CLOSED_TEXT", "own");
    Jvm instance = guest.instance();

    instance.awaitCachedCode(SIGN);
    instance.callCached(SIGN, 1000);
    instance.awaitExplanation(STAMP, "Open.NUMBER is " + OPEN_NUMBER);

    guest.assertSameAsPlain(instance);
  }

  /** The names, code and claims of all entries, a character for a byte. */
  private static String wholePack() throws Exception {
    var config =
        new CacheClient.Config(
            Address.parseList(shop.stage.cache),
            FleetKey.read(shop.stage.box.path("config/fleetwarm/fleet.key")),
            Hash.parse(shop.fingerprint),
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
