package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.GivenWords;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the words that follow the command. It is written by hand because a library's first
 * parse takes a cold JVM some 300 ms.
 */
public final class Arguments {
  public static final String NEEDS_LOCALE =
      "a path with letters outside ASCII needs a UTF-8 locale, such as LC_ALL=C.UTF-8";

  private final String[] words;
  private int next = 1;
  private String option = "";

  /** What followed the current option's equals sign, until {@link #value} takes it. */
  private @Nullable String attached;

  public Arguments(String[] words) {
    this.words = words;
  }

  /**
   * Takes the options of {@code fleetwarm java} as the one text that a JVM hands to an agent.
   * Semicolons separate the words, and {@code %} with two hexadecimal digits stands for a byte of a
   * word.
   */
  public static Arguments ofAgent(String text) throws UsageException {
    String[] words = (text.isEmpty() ? "java" : "java;" + text).split(";", -1);
    for (int i = 0; i < words.length; i++) {
      words[i] = decode(words[i]);
    }
    return new Arguments(words);
  }

  /** Whether the JVM would give the system the very bytes of such a word. */
  public static boolean isUsablePath(String word) {
    return word.getBytes(UTF_8).length == word.length()
        || "UTF-8".equals(System.getProperty("sun.jnu.encoding"));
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

  /** Returns the next option's name, or null if an operand or nothing comes next. */
  public @Nullable String nextOption() throws UsageException {
    if (attached != null) {
      throw new UsageException(option + " takes no value");
    }
    if (atEnd() || !words[next].startsWith("-")) {
      return null;
    }
    if (words[next].equals("--help") || words[next].equals("-h")) {
      throw UsageException.HelpWanted.create();
    }
    return takeOption();
  }

  /** Passes over values that nobody has taken. Returns null at the end. */
  public @Nullable String skipToOption() {
    attached = null;
    while (!atEnd() && !words[next].startsWith("--")) {
      next++;
    }
    return atEnd() ? null : takeOption();
  }

  private String takeOption() {
    option = words[next++];
    option = option.startsWith("--name=") || option.startsWith("--cohort=") ? lastAsName() : option;
    int equals = option.indexOf('=');
    if (option.startsWith("--") && equals > 0) {
      attached = option.substring(equals + 1);
      option = option.substring(0, equals);
    }
    return option;
  }

  /** Returns the current option's value, given as {@code --name VALUE} or {@code --name=VALUE}. */
  public String value() throws UsageException {
    String value = attached;
    attached = null;
    if (value != null) {
      return value;
    }
    if (atEnd() || words[next].startsWith("--")) {
      throw new UsageException(option + " needs a value");
    }
    value = words[next++];
    return option.equals("--name") || option.equals("--cohort") ? lastAsName() : value;
  }

  private String lastAsName() {
    // The look spares a service's start one class.
    return System.getProperty(GivenWords.PROPERTY + (next - 1)) == null
        ? words[next - 1]
        : GivenWords.asName(words, next - 1);
  }

  public UsageException unknownOption() {
    return new UsageException(words[0] + " has no option " + option);
  }

  public boolean atEnd() {
    return next == words.length;
  }

  public void expectEnd() throws UsageException {
    if (!atEnd()) {
      throw new UsageException("'" + words[next] + "' is one word too many for " + words[0]);
    }
  }

  public String operand() {
    return words[next++];
  }

  /** Takes all remaining words, whatever they look like. */
  public String[] rest() {
    String[] rest = Arrays.copyOfRange(words, next, words.length);
    next = words.length;
    return rest;
  }
}
