package fleetwarm.hotspot.secrets;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;

/**
 * What agents copy into the classes that they weave: the texts in their advice and templates, and
 * the words in the names of classes. Reading all of an agent's classes would take a second.
 */
final class Advice {
  private final long[] texts;
  private final long[] words;

  Advice(List<Jar> agents) {
    Set<String> allTexts = new HashSet<>();
    Set<String> allWords = new HashSet<>();
    for (Jar agent : agents) {
      try {
        for (String name : agent.names()) {
          addWords(name, allWords);
          byte[] bytes = isCopiedFrom(name) ? agent.read(name) : null;
          if (bytes != null) {
            allTexts.addAll(new ParsedClass(bytes).texts());
          }
        }
      } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
        // The rest of a damaged jar vouches for nothing.
      }
    }
    for (String text : allTexts) {
      if (text.contains("/")) {
        addWords(text, allWords);
      }
    }
    texts = digests(allTexts);
    words = digests(allWords);
  }

  /** Datadog names some advice for its job alone, as in {@code PoolInstrumentation$Run}. */
  static boolean isCopiedFrom(String entry) {
    return (entry.contains("Advice")
            || entry.contains("Template")
            || entry.contains("Instrumentation$"))
        && entry.contains(".class")
        && !entry.contains("net/bytebuddy/");
  }

  private static void addWords(String name, Set<String> words) {
    for (StringTokenizer pieces = new StringTokenizer(name, "/$.;"); pieces.hasMoreTokens(); ) {
      words.add(pieces.nextToken());
    }
  }

  boolean mentions(String text) {
    return Arrays.binarySearch(texts, digest(text)) >= 0;
  }

  boolean hasWord(String word) {
    return Arrays.binarySearch(words, digest(word)) >= 0;
  }

  private static long[] digests(Set<String> texts) {
    long[] digests = new long[texts.size()];
    int count = 0;
    for (String text : texts) {
      digests[count++] = digest(text);
    }
    Arrays.sort(digests);
    return digests;
  }

  static long digest(String text) {
    long digest = 1;
    for (int i = 0; i < text.length(); i++) {
      digest = (digest + text.charAt(i)) * 0x9e3779b97f4a7c15L;
      digest ^= digest >>> 29;
    }
    return digest;
  }
}
