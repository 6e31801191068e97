package fleetwarm.hotspot.secrets;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The texts in the agents' advice, which they copy into the methods that they weave. Only classes
 * with "Advice" in their names are read: all of an agent's would take a second.
 */
final class Advice {
  private final long[] digests;

  Advice(List<Jar> agents) {
    Set<String> texts = new HashSet<>();
    for (Jar agent : agents) {
      try {
        for (String name : agent.namesWith("Advice")) {
          byte[] bytes =
              name.contains(".class") && !name.contains("net/bytebuddy/") ? agent.read(name) : null;
          if (bytes != null) {
            texts.addAll(new ParsedClass(bytes).texts());
          }
        }
      } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
        // The rest of a damaged jar vouches for nothing.
      }
    }
    digests = new long[texts.size()];
    int count = 0;
    for (String text : texts) {
      digests[count++] = digest(text);
    }
    Arrays.sort(digests);
  }

  boolean mentions(String text) {
    return Arrays.binarySearch(digests, digest(text)) >= 0;
  }

  private static long digest(String text) {
    long digest = 1;
    for (int i = 0; i < text.length(); i++) {
      digest = (digest + text.charAt(i)) * 0x9e3779b97f4a7c15L;
      digest ^= digest >>> 29;
    }
    return digest;
  }
}
