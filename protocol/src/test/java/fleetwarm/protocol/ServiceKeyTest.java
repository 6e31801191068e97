package fleetwarm.protocol;

import static fleetwarm.protocol.Samples.BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceKeyTest {
  private final FleetKey fleet = FleetKey.of(new byte[32]);
  private final FleetKey pay = fleet.forService("pay");
  private final Sealer node = new Sealer(fleet.answeringReaders());

  @TempDir Path folder;
  private int files;

  /** Keys that were handed out and builds that are stored depend on these very digits. */
  @Test
  void derivation_ofKeysAndFingerprints_neverChanges() throws IOException {
    assertThat(text(pay)).startsWith("service pay 238e07ccb03ef389");
    assertThat(text(pay.forReaders())).startsWith("service-reader pay a5e25ed14ef1f487");
    assertThat(text(fleet.forReaders())).startsWith("reader 5dd3a6c65ab4b813");
    assertThat(pay.scope().place(Hash.wrap(new byte[32])))
        .hasToString("b4d788a4315647ed6604ff4b651dfdeff5c35ec71ce51b1e1ead616465eab624");
  }

  @Test
  void read_eachKind_opensAtANodeWithItsOwnRights() throws IOException {
    for (FleetKey written : List.of(pay, pay.forReaders())) {
      Incoming incoming = new Incoming(node, body(read(text(written)), new Request.Status()));

      assertThat(incoming.scope().service()).isEqualTo("pay");
      assertThat(incoming.isReader()).isEqualTo(!written.mayPublish());
    }
  }

  @Test
  void request_withAnEditedKeyFileOrName_gainsNothing() throws IOException {
    Request publish = new Request.Publish(pay.scope().place(BUILD), 0, List.of(), List.of());
    byte[] good = body(pay, publish);
    assertThat(new Incoming(node, good).isInScope()).isTrue();

    for (byte[] bad :
        List.of(
            body(pay.forReaders(), publish),
            body(read(text(pay.forReaders()).replace("service-reader", "service")), publish),
            body(read(text(fleet.forReaders()).replace("reader", "service pay")), publish),
            body(read(text(fleet.forService("shop")).replace("shop", "pay")), publish),
            Arrays.copyOf(good, good.length - 1),
            Arrays.copyOf(good, good.length - "pay".length()))) {
      assertThatThrownBy(() -> new Incoming(node, bad)).isInstanceOf(SealException.class);
    }
  }

  @Test
  void seeder_posingAsANodeOrAPeer_fails() {
    Sealer seeder = new Sealer(pay);
    byte[] question = Conversation.PEERS.sealQuestion(seeder, 0, new byte[1]);
    byte[] ofReader = body(pay.forReaders(), new Request.Status());

    assertThatThrownBy(() -> Conversation.PEERS.openQuestion(node, question))
        .isInstanceOf(SealException.class);
    assertThatThrownBy(() -> new Incoming(seeder, ofReader)).isInstanceOf(SealException.class);
    assertThatThrownBy(pay::answeringReaders).hasMessageContaining("of the service pay");
    assertThatThrownBy(() -> pay.forService("shop")).hasMessageContaining("needs the fleet key");
  }

  @Test
  void packKey_differsByBuildAndAfterARotation_butNotByTheKeysOrder() {
    FleetKey next = FleetKey.generate();

    assertThat(packKey(fleet.and(next), BUILD))
        .isEqualTo(packKey(next.and(fleet), BUILD))
        .isNotEqualTo(packKey(next, BUILD))
        .isNotEqualTo(packKey(fleet.and(next), pay.scope().place(BUILD)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a b", "-a", "a\nb", "é", "a/b"})
  void forService_badName_isRefused(String name) {
    assertThatThrownBy(() -> fleet.forService(name)).hasMessageContaining("1 to 63");
  }

  @Test
  void forService_longestName_opensAndALongerOneIsRefused() {
    byte[] body = body(fleet.forService("a".repeat(63)), new Request.Status());

    assertThat(new Incoming(node, body).scope().service()).hasSize(63);
    assertThatThrownBy(() -> fleet.forService("a".repeat(64))).hasMessageContaining("1 to 63");
  }

  @Test
  void read_mixedOrCutLines_saysWhat() {
    assertThatThrownBy(() -> read(text(pay) + text(fleet.forService("shop"))))
        .hasMessageContaining("both a key of the service pay and a key of the service shop");
    assertThatThrownBy(() -> read(text(pay).replace("pay ", ""))).hasMessageContaining("a name");
  }

  private static byte[] packKey(FleetKey keys, Hash build) {
    return SealedSegment.packKey(new Sealer(keys.answeringReaders()), build);
  }

  private static byte[] body(FleetKey key, Request request) {
    return new Outgoing(new Sealer(key), 0, request).body();
  }

  private String text(FleetKey key) throws IOException {
    Path file = folder.resolve("key" + files++);
    key.create(file);
    return Files.readString(file);
  }

  private FleetKey read(String text) throws IOException {
    return FleetKey.read(Files.writeString(folder.resolve("key" + files++), text));
  }
}
