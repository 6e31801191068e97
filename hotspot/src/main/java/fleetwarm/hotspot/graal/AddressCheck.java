package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Template;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Looks through a finished image for anything that points into this process. It knows nothing of
 * how addresses were cut out, so it also finds one that nobody expected.
 */
final class AddressCheck {
  /** Below this lie the heap and the classes, and also every ordinary number. */
  private static final long HIGH_MEMORY = 1L << 40;

  private AddressCheck() {}

  /** {@code pointers} are the addresses that the compile is known to have had, low ones too. */
  static void require(Image image, Set<Long> pointers) {
    NavigableMap<Long, Long> mapped = mappedRanges();
    byte[] code = image.code().bytes();
    search(code, at -> at > 0 && holds64Bits(code[at - 1] & 0xFF), pointers, mapped);
    search(image.data().bytes(), at -> at % Long.BYTES == 0, pointers, mapped);
    BitSet nearHoles = overlapsOfHoles(image.description());
    search(image.description().bytes(), at -> !nearHoles.get(at), pointers, mapped);
  }

  /**
   * Where eight bytes would take in some of a hole's zeros, which never travel. A method's hole and
   * the instruction number 127 after it read as 0x7F0000000000, where a seeder can have memory.
   */
  private static BitSet overlapsOfHoles(Template template) {
    BitSet starts = new BitSet();
    for (Template.Hole hole : template.holes()) {
      starts.set(Math.max(0, hole.offset() - Long.BYTES + 1), hole.offset() + Long.BYTES);
    }
    return starts;
  }

  /**
   * Of x86's instructions, only these moves do. Other bytes just look like an address: the code of
   * {@code pow} has some 40 runs that do, and now and then a seeder has memory there.
   */
  private static boolean holds64Bits(int opcode) {
    return (opcode >= 0xB8 && opcode <= 0xBF) || (opcode >= 0xA0 && opcode <= 0xA3);
  }

  private static void search(
      byte[] bytes, IntPredicate startsValue, Set<Long> pointers, NavigableMap<Long, Long> mapped) {
    ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at + Long.BYTES <= words.limit(); at++) {
      long word = words.getLong(at);
      if (word > 0
          && word < 1L << 47
          && (pointers.contains(word)
              || (word >= HIGH_MEMORY && startsValue.test(at) && isIn(mapped, word)))) {
        throw new Unnameable("address", "one that points into the seeder");
      }
    }
  }

  private static boolean isIn(NavigableMap<Long, Long> ranges, long address) {
    Map.Entry<Long, Long> range = ranges.floorEntry(address);
    return range != null && address < range.getValue();
  }

  private static NavigableMap<Long, Long> mappedRanges() {
    NavigableMap<Long, Long> ranges = new TreeMap<>();
    try {
      for (String line :
          Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
        int dash = line.indexOf('-');
        ranges.put(
            Long.parseUnsignedLong(line, 0, dash, 16),
            Long.parseUnsignedLong(line, dash + 1, line.indexOf(' '), 16));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ranges;
  }
}
