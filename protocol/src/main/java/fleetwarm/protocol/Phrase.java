package fleetwarm.protocol;

/** Text that one instance writes and others print: one short line, with nothing for a terminal. */
public final class Phrase {
  public static final int CHARS = 120;

  /** For the dots and the hash at the end of a text that was cut. */
  private static final int TAIL_CHARS = 11;

  private Phrase() {}

  public static String of(String text) {
    return of(text, CHARS);
  }

  /** A text that is too long ends in a hash, so that it still differs from others. */
  static String of(String text, int most) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      chars[i] = isPrintable(chars[i]) ? chars[i] : ' ';
    }
    if (chars.length <= most) {
      return new String(chars);
    }
    int kept = most - TAIL_CHARS;
    kept -= Character.isHighSurrogate(chars[kept - 1]) ? 1 : 0;
    return new String(chars, 0, kept) + "..." + Integer.toHexString(text.hashCode());
  }

  private static boolean isPrintable(char next) {
    int type = Character.getType(next);
    return type != Character.CONTROL
        && type != Character.FORMAT
        && type != Character.LINE_SEPARATOR
        && type != Character.PARAGRAPH_SEPARATOR;
  }
}
