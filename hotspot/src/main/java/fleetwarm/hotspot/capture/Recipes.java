package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.jdk.Description.Make;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The texts from which the JDK has built the call sites of one compile, as their classes have them.
 * A site keeps pieces of these as strings, whose bytes the service can reach through its results.
 */
final class Recipes {
  /** What marks an operand in a concatenation, and what a record's {@code toString} adds. */
  private static final String SEPARATORS = "\u0001\u0002[]=, ";

  private final List<String> texts = new ArrayList<>();

  /** No site's own text is longer, and none has more cases. */
  private long longest;

  void addAll(List<String> ofASite) {
    texts.addAll(ofASite);
    long length = 0;
    for (String text : ofASite) {
      length += 2L * text.length();
    }
    longest = Math.max(longest, length);
  }

  /**
   * Tells whether a site may have bound a number to a handle. A record's methods bind 0 or 1. A
   * switch may bind a case or -1, and a concatenation a length with its encoding above it.
   */
  boolean bind(long number) {
    return number == 0
        || number == 1
        || (Make.SITES_BIND_NUMBERS && number >= -1 && (number & ~(1L << Integer.SIZE)) <= longest);
  }

  /** Tells whether a string consists of nothing but pieces of them. */
  boolean spell(String text) {
    for (int start = 0, end = 0; end <= text.length(); end++) {
      if (end == text.length() || SEPARATORS.indexOf(text.charAt(end)) >= 0) {
        if (start < end && !contain(text.substring(start, end))) {
          return false;
        }
        start = end + 1;
      }
    }
    return true;
  }

  /** The same for several, which must have this length in all. */
  boolean spell(@Nullable String[] pieces, long length) {
    for (String piece : pieces) {
      if (piece == null || !spell(piece)) {
        return false;
      }
      length -= piece.length();
    }
    return length == 0;
  }

  private boolean contain(String piece) {
    for (String text : texts) {
      if (text.contains(piece)) {
        return true;
      }
    }
    return false;
  }
}
