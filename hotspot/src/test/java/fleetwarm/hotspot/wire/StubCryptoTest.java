package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Crypto;
import fleetwarm.protocol.ProviderCrypto;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the stubs and the bare engines against published vectors, and against the JDK's providers.
 */
class StubCryptoTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] NONE = {};

  private final Crypto ours = new StubCrypto();
  private final Crypto jdk = ProviderCrypto.create();
  private final Random random = new Random(1);

  /** Every length of a few blocks, those around a piece's end, and some of many pieces. */
  private static int[] lengths() {
    int piece = StubCrypto.PIECE_BYTES;
    return IntStream.concat(
            IntStream.concat(IntStream.range(0, 1_100), IntStream.range(piece - 90, piece + 90)),
            IntStream.of(2 * piece - 16, 2 * piece, 1_000_003, 16 << 20))
        .toArray();
  }

  @Test
  void sha256_theVectorOfFips180_matches() {
    assertThat(ours.sha256(NONE, "abc".getBytes(US_ASCII), 0, 3))
        .isEqualTo(
            HEX.parseHex("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
  }

  @Test
  void sha256_inPieces_isThatOfTheWhole() {
    for (int length : lengths()) {
      byte[] bytes = bytes(length);
      List<byte[]> pieces =
          List.of(
              Arrays.copyOf(bytes, length / 3),
              NONE,
              Arrays.copyOfRange(bytes, length / 3, length));
      byte[] whole = jdk.sha256(NONE, bytes, 0, length);
      assertThat(ours.sha256(pieces.iterator())).as("%d bytes", length).isEqualTo(whole);
      assertThat(Engines.sha256(pieces.iterator())).as("%d bytes", length).isEqualTo(whole);
      assertThat(jdk.sha256(pieces.iterator())).as("%d bytes", length).isEqualTo(whole);
    }
  }

  @Test
  void sha256_anyLength_isTheJdks() {
    for (int length : lengths()) {
      byte[] bytes = bytes(length + 5);
      for (byte[] prefix : new byte[][] {NONE, bytes(16)}) {
        assertThat(ours.sha256(prefix, bytes, 3, length))
            .as("%d bytes", length)
            .isEqualTo(jdk.sha256(prefix, bytes, 3, length))
            .isEqualTo(Engines.sha256(prefix, bytes, 3, length));
      }
    }
  }

  @Test
  void seal_testCase14OfGcm_matches() {
    byte[] sealed = new byte[32];
    ours.aes(new byte[32]).seal(new byte[12], NONE, new byte[16], sealed, 0);

    assertThat(HEX.formatHex(sealed))
        .isEqualTo("cea7403d4d606b6e074ec5d3baf39d18" + "d0d1c8a799996bf0265b98b5d48ab919");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void seal_anyLength_isTheJdksAndOpensOnlyUnchanged(boolean byStubs) {
    for (int length : lengths()) {
      byte[] key = bytes(32);
      byte[] nonce = bytes(12);
      byte[] context = bytes(random.nextInt(70));
      byte[] plain = bytes(length);
      byte[] expected = new byte[7 + length + Crypto.TAG_BYTES];
      byte[] frame = expected.clone();
      Crypto.Aes aes = byStubs ? ours.aes(key) : Engines.aes(key);

      jdk.aes(key).seal(nonce, context, plain, expected, 7);
      aes.seal(nonce, context, plain, frame, 7);

      assertThat(Arrays.mismatch(frame, expected)).as("%d bytes", length).isEqualTo(-1);
      assertThat(Arrays.equals(aes.open(nonce, context, frame, 7), plain)).isTrue();
      assertThat(aes.open(nonce, Arrays.copyOf(context, context.length + 1), frame, 7)).isNull();
      expected[7 + random.nextInt(frame.length - 7)] ^= (byte) (1 << random.nextInt(8));
      assertThat(aes.open(nonce, context, expected, 7)).isNull();
      aes.decryptUnchecked(nonce, frame, 7, length);
      assertThat(Arrays.equals(frame, 7, 7 + length, plain, 0, length)).isTrue();
    }
  }

  @Test
  void encryptBlocks_evenABlockOfAllOnes_isTheJdks() {
    byte[] key = bytes(32);
    byte[] blocks = bytes(64);
    Arrays.fill(blocks, 16, 32, (byte) -1);

    assertThat(ours.aes(key).encryptBlocks(blocks))
        .isEqualTo(jdk.aes(key).encryptBlocks(blocks))
        .isEqualTo(Engines.aes(key).encryptBlocks(blocks));
  }

  @Test
  void x25519_theFirstVectorOfRfc7748_matches() {
    assertThat(
            ours.x25519(
                HEX.parseHex("a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4"),
                HEX.parseHex("e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c")))
        .isEqualTo(
            HEX.parseHex("c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552"));
  }

  @Test
  void x25519_anyPoint_isTheJdks() {
    for (int i = 0; i < 500; i++) {
      byte[] scalar = bytes(32);
      byte[] point = bytes(32);
      if (i < 32) {
        // Around the modulus, where 0, 1 and -1 are of small order.
        Arrays.fill(point, (byte) -1);
        point[0] = (byte) (-1 - i);
      }
      assertThat(ours.x25519(scalar, point)).isEqualTo(jdk.x25519(scalar, point));
    }
    assertThat(ours.x25519(bytes(32), new byte[32])).isNull();
  }

  @Test
  void random_twice_differs() {
    assertThat(ours.random(32)).hasSize(32).isNotEqualTo(ours.random(32));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
