package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The options of {@code fleetwarm java} as the one text that a JVM hands to an agent. Semicolons
 * separate the words, and {@code %} with two hexadecimal digits stands for a byte of a word.
 */
public final class AgentWords {
  private AgentWords() {}

  /** The words of that text, behind the command's name. */
  public static Arguments parse(String text) throws UsageException {
    String[] words = (text.isEmpty() ? "java" : "java;" + text).split(";", -1);
    for (int i = 0; i < words.length; i++) {
      words[i] = decode(words[i]);
    }
    return new Arguments(words);
  }

  /** URLDecoder would take a plus for a space, and load classes that the service may yet want. */
  private static String decode(String word) throws UsageException {
    byte[] bytes = word.getBytes(UTF_8);
    int length = 0;
    for (int i = 0; i < bytes.length; i++) {
      int next = bytes[i];
      if (next == '%') {
        next = digit(bytes, ++i) << 4 | digit(bytes, ++i);
        if (next < 0) {
          throw new UsageException("write a percent sign as %25 in '" + word + "'");
        }
      }
      bytes[length++] = (byte) next;
    }
    return new String(bytes, 0, length, UTF_8);
  }

  private static int digit(byte[] bytes, int at) {
    return at < bytes.length ? Character.digit(bytes[at] & 0xFF, 16) : -1;
  }
}
