package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.wire.Environment;
import java.util.ArrayList;
import java.util.List;

/** Does for an agent that was named without the launcher what own_options.c does. */
final class InjectedOptions {
  private InjectedOptions() {}

  /** Adds {@code FLEETWARM_OPTIONS} to the agent's own text. */
  static String complete(String own) {
    String variable;
    try {
      variable = new Environment().apply("FLEETWARM_OPTIONS");
    } catch (RuntimeException | LinkageError e) {
      return own; // Such a JVM takes no shared code either, and the instance says so.
    }
    return complete(variable, own, Ancestry.read("self", "cmdline"));
  }

  static String complete(String variable, String own, String commandLine) {
    List<String> words = wordsOf(variable);
    if (Options.maySeed(String.join(";", words))
        || (Options.maySeed(own) && !commandLine.contains("agent.jar=".concat(own)))) {
      words.add("--inherited");
    }
    if (!own.isEmpty()) {
      words.add(own);
    }
    return String.join(";", words);
  }

  /** White space separates them, except within quotes that start a word or an option's value. */
  private static List<String> wordsOf(String variable) {
    List<String> words = new ArrayList<>();
    StringBuilder word = null;
    char quote = 0;
    for (int i = 0; i <= variable.length(); i++) {
      char next = i < variable.length() ? variable.charAt(i) : 0;
      if (next == 0 || (quote == 0 && " \t\f\n\r".indexOf(next) >= 0)) {
        if (word != null) {
          words.add(word.toString().replace("%", "%25").replace(";", "%3B"));
        }
        word = null;
        continue;
      }
      word = word == null ? new StringBuilder() : word;
      boolean starts =
          word.isEmpty() || (word.charAt(0) == '-' && word.indexOf("=") == word.length() - 1);
      if (quote == 0 ? starts && (next == '"' || next == '\'') : next == quote) {
        quote = quote == 0 ? next : 0;
      } else {
        word.append(next);
      }
    }
    return words;
  }
}
