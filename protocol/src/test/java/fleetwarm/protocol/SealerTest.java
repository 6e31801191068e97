package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealerTest {
  private static final byte[] CONTEXT = {9};
  private static final byte[] PLAIN = "the merchant's fee is 3%".getBytes(ISO_8859_1);
  private static final Answer ACK = new Answer.Acknowledged(new Member(1, 3, 0), 0);

  private final FleetKey key = FleetKey.generate();
  private final Sealer sealer = new Sealer(key);

  /** The two test vectors of the specification, c2sp.org/XAES-256-GCM. */
  @ParameterizedTest
  @CsvSource({
    "1, '', ce546ef63c9cc60765923609b33a9a1974e96e52daf2fcf7075e2271",
    "3, c2sp.org/XAES-256-GCM, 986ec1832593df5443a179437fd083bf3fdb41abd740a21f71eb769d"
  })
  void cipher_publishedVectors_match(byte keyByte, String data, String expected)
      throws GeneralSecurityException {
    byte[] secret = new byte[32];
    Arrays.fill(secret, keyByte);
    byte[] nonce = "ABCDEFGHIJKLMNOPQRSTUVWX".getBytes(ISO_8859_1);
    byte[] plain = "XAES-256-GCM".getBytes(ISO_8859_1);
    byte[] sealed = new byte[plain.length + Crypto.TAG_BYTES];
    new Xaes(secret)
        .cipher(nonce, 0)
        .seal(Xaes.gcmNonce(nonce, 0), data.getBytes(ISO_8859_1), plain, sealed, 0);

    assertThat(HexFormat.of().formatHex(sealed)).isEqualTo(expected);
  }

  @Test
  void seal_anyText_isHiddenAndOpensElsewhere() {
    byte[] frame = sealer.seal(0, CONTEXT, PLAIN);

    assertThat(new String(frame, ISO_8859_1)).doesNotContain("merchant");
    assertThat(new Sealer(key).open(CONTEXT, frame)).isEqualTo(PLAIN);
  }

  @Test
  void seal_manySendersUnderOneKey_neverRepeatANonce() {
    Set<String> nonces = new HashSet<>();
    for (int sender = 0; sender < 50; sender++) {
      Sealer own = new Sealer(key);
      for (int i = 0; i < 20; i++) {
        nonces.add(Arrays.toString(Sealer.nonce(own.seal(0, CONTEXT, PLAIN))));
      }
    }
    assertThat(nonces).hasSize(1_000);
  }

  @Test
  void open_anyBitFlippedOrTailCut_fails() {
    byte[] frame = sealer.seal(0, CONTEXT, PLAIN);
    for (int bit = 0; bit < 8 * frame.length; bit++) {
      byte[] changed = frame.clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      byte[] cut = Arrays.copyOf(frame, bit / 8);
      assertThatThrownBy(() -> sealer.open(CONTEXT, changed)).isInstanceOf(SealException.class);
      assertThatThrownBy(() -> sealer.open(CONTEXT, cut)).isInstanceOf(SealException.class);
    }
    assertThat(sealer.open(CONTEXT, frame)).isEqualTo(PLAIN);
  }

  @Test
  void open_wrongKeyOrVersion_saysWhich() {
    byte[] frame = sealer.seal(0, CONTEXT, PLAIN);
    assertThatThrownBy(() -> new Sealer(FleetKey.generate()).open(CONTEXT, frame))
        .hasMessageContaining("another fleet key");
    frame[4]++;
    assertThatThrownBy(() -> sealer.open(CONTEXT, frame)).hasMessageContaining("format version");
  }

  @Test
  void openAnswer_toAnEqualEarlierRequest_fails() {
    Outgoing earlier = new Outgoing(sealer, 0, new Request.Status());
    byte[] answer = new Incoming(sealer, earlier.body()).answer(ACK);
    Outgoing later = new Outgoing(sealer, 0, new Request.Status());

    assertThat(earlier.openAnswer(answer)).isEqualTo(ACK);
    assertThatThrownBy(() -> later.openAnswer(answer)).isInstanceOf(SealException.class);
    assertThatThrownBy(() -> later.openAnswer(later.body())).isInstanceOf(SealException.class);
  }

  @Test
  void answer_clientWithOnlyTheOldKey_canOpenSegments() {
    Sealer node = new Sealer(FleetKey.generate().and(key));
    Samples samples = new Samples();
    SegmentWriter writer = new SegmentWriter(Samples.BUILD);
    writer.add(samples.entry("f", "1"), samples.chunks::get);
    Segment segment = writer.flush().get(0);
    Outgoing request =
        new Outgoing(sealer, 0, new Request.Follow(Samples.BUILD, "", Cursor.START, 0));

    List<byte[]> frames =
        new Incoming(node, request.body())
            .answer(new byte[0], 1, 1, List.of(new SealedSegment(node, segment)));

    byte[] nonce = ((Answer.Segments) request.openAnswer(frames.get(0))).nonces().get(0);
    assertThat(request.openSegment(nonce, frames.get(1)).chain()).isEqualTo(segment.chain());
    writer.add(samples.entry("g", "2"), samples.chunks::get);
    byte[] unannounced = new SealedSegment(node, writer.flush().get(0)).frame();
    assertThatThrownBy(() -> request.openSegment(nonce, unannounced))
        .isInstanceOf(SealException.class);
  }
}
