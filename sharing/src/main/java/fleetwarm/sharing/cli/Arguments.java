package fleetwarm.sharing.cli;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the words that follow the command. It is written by hand because a library's first
 * parse takes a cold JVM some 300 ms.
 */
public final class Arguments {
  private final String[] words;
  private int next = 1;
  private String option = "";

  /** What followed the current option's equals sign, until {@link #value} takes it. */
  private @Nullable String attached;

  public Arguments(String[] words) {
    this.words = words;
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
  @Nullable String skipToOption() {
    attached = null;
    while (!atEnd() && !words[next].startsWith("--")) {
      next++;
    }
    return atEnd() ? null : takeOption();
  }

  private String takeOption() {
    option = words[next++];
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
    return words[next++];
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
