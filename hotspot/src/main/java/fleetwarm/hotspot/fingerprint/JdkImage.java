package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.zip.Source;
import fleetwarm.protocol.Hash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import jdk.internal.jimage.decompressor.Decompressor;
import jdk.internal.jimage.decompressor.ResourceDecompressor.StringsProvider;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's {@code lib/modules}: a header, a perfect hash of the names in two tables, the entries'
 * attributes, their names, and their contents. The JDK's own reader would start its file systems.
 */
public final class JdkImage {
  private static final int HEADER_SIZE = 28;
  private static final int HASH_MULTIPLIER = 0x01000193;
  private static final int MOST_ATTRIBUTE_BYTES = 64;
  private static final int PIECE_BYTES = 256;
  private static final int DECOMPRESSOR_NAME = 20;

  // The kinds of attributes.
  private static final int MODULE = 1;
  private static final int PARENT = 2;
  private static final int BASE = 3;
  private static final int EXTENSION = 4;
  private static final int OFFSET = 5;
  private static final int COMPRESSED_SIZE = 6;
  private static final int SIZE = 7;

  private final Source image;
  private final long slots;
  private final long attributesStart;
  private final long namesStart;
  private final long contentsStart;

  public JdkImage(Source image) throws IOException {
    this.image = image;
    byte[] header = image.read(0, HEADER_SIZE);
    slots = number(header, 16, 4);
    attributesStart = HEADER_SIZE + 8 * slots;
    namesStart = attributesStart + number(header, 20, 4);
    contentsStart = namesStart + number(header, 24, 4);
  }

  /** For a name that the image lacks, the result is null or the content of some other entry. */
  public byte @Nullable [] read(String module, String entry) throws IOException {
    byte[] name = ("/" + module + "/" + entry).getBytes(UTF_8);
    int redirect = intAt(HEADER_SIZE + 4 * slotOf(name, HASH_MULTIPLIER));
    if (redirect == 0) {
      return null;
    }
    long slot = redirect < 0 ? ~redirect : slotOf(name, redirect);
    long[] attributes =
        attributesAt(
            image.read(
                attributesStart + intAt(HEADER_SIZE + 4 * (slots + slot)), MOST_ATTRIBUTE_BYTES),
            0);
    long start = contentsStart + attributes[OFFSET];
    return attributes[COMPRESSED_SIZE] == 0
        ? image.read(start, attributes[SIZE])
        : new Texts().unpack(image.read(start, attributes[COMPRESSED_SIZE]));
  }

  /** With --compress=1 a class's texts lie among the names. Only a compressed image loads this. */
  private final class Texts implements StringsProvider {
    byte[] unpack(byte[] packed) throws IOException {
      return new Decompressor().decompressResource(ByteOrder.LITTLE_ENDIAN, this, packed);
    }

    @Override
    public String getString(int offset) {
      try {
        return nameAt(offset);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Of the classes in the modules that are not the JDK's own. */
  @Nullable Hash digestOfOtherModules() throws IOException {
    byte[] offsets = image.read(HEADER_SIZE + 4 * slots, 4 * slots);
    byte[] all = image.read(attributesStart, namesStart - attributesStart);
    Map<Long, String> names = new HashMap<>();
    try (Digests classes = new Digests()) {
      for (int at = 0; at < offsets.length; at += 4) {
        long[] attributes = attributesAt(all, (int) number(offsets, at, 4));
        String module = nameAt(attributes[MODULE], names);
        if (!JdkModules.has(module) && nameAt(attributes[EXTENSION], names).equals("class")) {
          long size = attributes[attributes[COMPRESSED_SIZE] == 0 ? SIZE : COMPRESSED_SIZE];
          byte[] content = image.read(contentsStart + attributes[OFFSET], size);
          String folder = module + "/" + nameAt(attributes[PARENT], names);
          boolean sharesTexts =
              attributes[COMPRESSED_SIZE] != 0
                  && !nameAt(number(content, DECOMPRESSOR_NAME, 4), names).equals("zip");
          Hash digest = sharesTexts ? withTexts(content) : Hash.of(content);
          classes.add(Hashes.placed(folder + "/" + nameAt(attributes[BASE]), digest));
        }
      }
      return classes.ofAll();
    }
  }

  private Hash withTexts(byte[] packed) throws IOException {
    try {
      return Hash.of(new Texts().unpack(packed));
    } catch (IOException e) {
      if (e.getCause() instanceof UncheckedIOException unreadable) {
        throw unreadable.getCause();
      }
      return Hash.of(packed); // No loader can unpack it either.
    }
  }

  private String nameAt(long offset, Map<Long, String> known) throws IOException {
    String name = known.get(offset);
    if (name == null) {
      name = nameAt(offset);
      known.put(offset, name);
    }
    return name;
  }

  /** A name ends with a 0, and is in the UTF-8 of {@code DataInput}. */
  private String nameAt(long offset) throws IOException {
    ByteArrayOutputStream name = new ByteArrayOutputStream();
    for (int length = PIECE_BYTES; length == PIECE_BYTES; ) {
      byte[] piece = image.read(namesStart + offset + name.size(), PIECE_BYTES);
      length = 0;
      while (length < PIECE_BYTES && piece[length] != 0) {
        length++;
      }
      name.write(piece, 0, length);
    }
    ByteBuffer text = ByteBuffer.allocate(2 + name.size()).putShort((short) name.size());
    return new DataInputStream(new ByteArrayInputStream(text.put(name.toByteArray()).array()))
        .readUTF();
  }

  private long slotOf(byte[] name, int seed) {
    int hash = seed;
    for (byte b : name) {
      hash = hash * HASH_MULTIPLIER ^ (b & 0xff);
    }
    return (hash & Integer.MAX_VALUE) % slots;
  }

  /** Each attribute is a byte with its kind and length, and then a big-endian number. */
  private static long[] attributesAt(byte[] bytes, int start) {
    long[] attributes = new long[SIZE + 1];
    for (int at = start; bytes[at] >> 3 != 0; ) {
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

  /** An unsigned little-endian number. */
  private static long number(byte[] bytes, int at, int size) {
    long value = 0;
    for (int i = size - 1; i >= 0; i--) {
      value = value << 8 | (bytes[at + i] & 0xff);
    }
    return value;
  }
}
