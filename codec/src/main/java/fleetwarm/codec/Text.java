package fleetwarm.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The bytes of a text: UTF-8, with an unpaired surrogate as the three bytes that any other
 * character of its range would have. UTF-8 itself has no form for one, and would merge names that
 * differ only there.
 */
final class Text {
  private static final int SURROGATE_LEAD = 0xED;
  private static final char REPLACEMENT = 0xFFFD;

  private Text() {}

  static byte[] encode(String text) {
    // UTF-8 has a question mark for an unpaired surrogate.
    byte[] plain = text.getBytes(UTF_8);
    for (byte letter : plain) {
      if (letter == '?') {
        return encodeByPieces(text);
      }
    }
    return plain;
  }

  private static byte[] encodeByPieces(String text) {
    ByteWriter out = new ByteWriter();
    int from = 0;
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        out.raw(text.substring(from, at).getBytes(UTF_8));
        out.u8(SURROGATE_LEAD).u8(0x80 | ((point >> 6) & 0x3F)).u8(0x80 | (point & 0x3F));
        from = at + 1;
      }
      at += Character.charCount(point);
    }
    byte[] rest = text.substring(from).getBytes(UTF_8);
    return from == 0 ? rest : out.raw(rest).toByteArray();
  }

  static String decode(byte[] bytes, int offset, int length) {
    String plain = new String(bytes, offset, length, UTF_8);
    // Instances read thousands of names before their code is compiled, and a loop is slow there.
    if (plain.indexOf(REPLACEMENT) < 0) {
      return plain;
    }
    StringBuilder text = new StringBuilder();
    int from = offset;
    int end = offset + length;
    for (int at = offset; at + 2 < end; at++) {
      if ((bytes[at] & 0xFF) == SURROGATE_LEAD
          && (bytes[at + 1] & 0xE0) == 0xA0
          && (bytes[at + 2] & 0xC0) == 0x80) {
        text.append(new String(bytes, from, at - from, UTF_8));
        text.append((char) (0xD000 | ((bytes[at + 1] & 0x3F) << 6) | (bytes[at + 2] & 0x3F)));
        from = at + 3;
      }
    }
    return text.append(new String(bytes, from, end - from, UTF_8)).toString();
  }
}
