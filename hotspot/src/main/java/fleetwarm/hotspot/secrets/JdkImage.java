package fleetwarm.hotspot.secrets;

import static fleetwarm.hotspot.secrets.Region.number;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's {@code lib/modules}: a header, a perfect hash of the names in two tables, the entries'
 * attributes, their names, and their contents. The JDK's own reader would start its file systems.
 */
final class JdkImage {
  private static final int HEADER_SIZE = 28;
  private static final int HASH_MULTIPLIER = 0x01000193;
  private static final int MOST_ATTRIBUTE_BYTES = 64;
  private static final int COMPRESSION_HEADER_SIZE = 29;

  // The kinds of attributes.
  private static final int OFFSET = 5;
  private static final int COMPRESSED_SIZE = 6;
  private static final int SIZE = 7;

  private final Region image;
  private final long slots;
  private final long attributesStart;
  private final long contentsStart;

  JdkImage(File file) throws IOException {
    image = new Region(file);
    byte[] header = image.read(0, HEADER_SIZE);
    slots = number(header, 16, 4);
    attributesStart = HEADER_SIZE + 8 * slots;
    contentsStart = attributesStart + number(header, 20, 4) + number(header, 24, 4);
  }

  /** For a name that the image lacks, the result is null or the content of some other entry. */
  byte @Nullable [] read(String module, String entry) throws IOException {
    byte[] name = ("/" + module + "/" + entry).getBytes(UTF_8);
    int redirect = intAt(HEADER_SIZE + 4 * slotOf(name, HASH_MULTIPLIER));
    if (redirect == 0) {
      return null;
    }
    long slot = redirect < 0 ? ~redirect : slotOf(name, redirect);
    long[] attributes = attributesAt(intAt(HEADER_SIZE + 4 * (slots + slot)));
    long start = contentsStart + attributes[OFFSET];
    return attributes[COMPRESSED_SIZE] == 0
        ? image.read(start, attributes[SIZE])
        : image.inflate(
            start + COMPRESSION_HEADER_SIZE,
            attributes[COMPRESSED_SIZE] - COMPRESSION_HEADER_SIZE,
            attributes[SIZE],
            false);
  }

  private long slotOf(byte[] name, int seed) {
    int hash = seed;
    for (byte b : name) {
      hash = hash * HASH_MULTIPLIER ^ (b & 0xff);
    }
    return (hash & Integer.MAX_VALUE) % slots;
  }

  /** Each attribute is a byte with its kind and length, and then a big-endian number. */
  private long[] attributesAt(int offset) throws IOException {
    byte[] bytes = image.read(attributesStart + offset, MOST_ATTRIBUTE_BYTES);
    long[] attributes = new long[SIZE + 1];
    for (int at = 0; bytes[at] >> 3 != 0; ) {
      int head = bytes[at++];
      for (int left = head & 7; left >= 0; left--) {
        attributes[head >> 3] = attributes[head >> 3] << 8 | (bytes[at++] & 0xff);
      }
    }
    return attributes;
  }

  private int intAt(long at) throws IOException {
    return (int) number(image.read(at, 4), 0, 4);
  }
}
