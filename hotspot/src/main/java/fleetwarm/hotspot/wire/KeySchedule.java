package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Native;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Expands AES keys as FIPS 197 says. The JDK's cipher would be one more class that we load. */
final class KeySchedule {
  /**
   * The standard's {@code SubWord}, by the processor, so that no table is indexed by a key: {@code
   * movd xmm0, edi; pshufd xmm0, xmm0, 0; aeskeygenassist xmm0, xmm0, 0; movd eax, xmm0; ret}.
   */
  private static final String SUBSTITUTE =
      "660f6ec7" + "660f70c000" + "660f3adfc000" + "660f7ec0" + "c3";

  private final long substitute = Native.place(HexFormat.of().parseHex(SUBSTITUTE));

  /** Returns the round keys for encrypting. Only for a processor that has AES. */
  int[] expand(byte[] key) {
    int given = key.length / Integer.BYTES;
    int[] words = new int[4 * (given + 7)];
    for (int i = 0; i < given; i++) {
      words[i] = ByteBuffer.wrap(key).getInt(i * Integer.BYTES);
    }
    int constant = 1;
    for (int i = given; i < words.length; i++) {
      int word = words[i - 1];
      if (i % given == 0) {
        word = substituted(Integer.rotateLeft(word, Byte.SIZE)) ^ (constant << 24);
        constant = constant == 0x80 ? 0x1B : constant << 1;
      } else if (given == 8 && i % given == 4) {
        word = substituted(word);
      }
      words[i] = words[i - given] ^ word;
    }
    return words;
  }

  private int substituted(int word) {
    return (int) Native.call(substitute, word, 0, 0);
  }
}
