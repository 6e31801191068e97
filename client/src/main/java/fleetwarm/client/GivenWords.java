package fleetwarm.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/**
 * The JVM decodes its arguments by the locale, which is right for paths. A name in the cache must
 * be the same in every locale, so conf/tools.sh tells the bytes of each word that is not ASCII.
 */
public final class GivenWords {
  /** The word's index follows. */
  public static final String PROPERTY = "fleetwarm.word.";

  private GivenWords() {}

  /** That argument of the main method, read as UTF-8. */
  public static String asName(String[] words, int index) {
    String bytes = System.getProperty(PROPERTY + index);
    return bytes == null ? words[index] : new String(HexFormat.of().parseHex(bytes), UTF_8);
  }
}
