package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.vm.Digest;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * What a jar's index and manifest say. With ZipFile, which hashes and decodes every name, this
 * takes a cold JVM several times as long: see journal/starting-the-agent.md.
 */
final class Jar {
  private static final long END = 0x06054b50;
  private static final int END_BYTES = 22;
  private static final int LONGEST_COMMENT = 0xFFFF;
  private static final long LOCATOR64 = 0x07064b50;
  private static final int LOCATOR64_BYTES = 20;
  private static final int END64_BYTES = 56;
  private static final int ENTRY_BYTES = 46;
  private static final int LOCAL_BYTES = 30;
  private static final byte[] MANIFEST = "META-INF/MANIFEST.MF".getBytes(US_ASCII);
  private static final int LONGEST_MANIFEST = 16 << 20;

  /** The last four bytes of names: "lass", ".jar", ".war" and "T.MF". */
  private static final int CLASS = 0x7373616c;

  private static final int JAR = 0x72616a2e;
  private static final int WAR = 0x7261772e;
  private static final int MF = 0x464d2e54;

  /**
   * The sum of what the classes and jars in it add. Names need not count: a class's is in its
   * bytes.
   */
  final long digest;

  /** How many of the file's last bytes hold the checksums of all that is in it. */
  final long trailerBytes;

  private final String manifest;
  private long indexStart;

  /** The length of what comes before the jar proper, such as a launch script. */
  private long prefixBytes;

  private int manifestAt = -1;

  /** Throws {@link ZipException} if the file is no jar. */
  Jar(File jar) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(jar, "r")) {
      Bytes index = index(file);
      digest = scan(index.array());
      trailerBytes = file.length() - indexStart;
      manifest = manifestAt < 0 ? "" : manifest(file, index);
    } catch (IndexOutOfBoundsException | DataFormatException | EOFException e) {
      throw new ZipException(jar + " is damaged");
    }
  }

  /** What a file with this checksum and size adds to a digest. */
  static long ofContent(long crc, long size) {
    return Digest.mix(crc << 32, size);
  }

  /** An attribute of the manifest's main section, or "". */
  String attribute(String name) {
    String head = name + ": ";
    for (int at = 0; at < manifest.length() && manifest.charAt(at) >= ' '; ) {
      int end = manifest.indexOf('\n', at);
      while (end >= 0 && manifest.startsWith(" ", end + 1)) {
        end = manifest.indexOf('\n', end + 1);
      }
      end = end < 0 ? manifest.length() : end;
      if (manifest.regionMatches(true, at, head, 0, head.length())) {
        return manifest.substring(at + head.length(), end).replace("\r", "").replace("\n ", "");
      }
      at = end + 1;
    }
    return "";
  }

  private long scan(byte[] index) {
    long sum = 0;
    for (int at = 0; at < index.length; ) {
      int lengths = int4(index, at + 28);
      int nameEnd = at + ENTRY_BYTES + (lengths & 0xFFFF);
      int suffix = int4(index, nameEnd - 4);
      if (suffix == CLASS || suffix == JAR || suffix == WAR) {
        sum += ofContent(int4(index, at + 16), int4(index, at + 24));
      } else if (suffix == MF
          && Arrays.equals(index, at + ENTRY_BYTES, nameEnd, MANIFEST, 0, MANIFEST.length)) {
        manifestAt = at;
      }
      at = nameEnd + (lengths >>> 16) + (int4(index, at + 32) & 0xFFFF);
    }
    return sum;
  }

  /** A leaf, since calls are most of what the scan costs before it is compiled. */
  private static int int4(byte[] in, int at) {
    return (in[at] & 0xFF)
        | (in[at + 1] & 0xFF) << 8
        | (in[at + 2] & 0xFF) << 16
        | in[at + 3] << 24;
  }

  private String manifest(RandomAccessFile file, Bytes index)
      throws IOException, DataFormatException {
    long packedBytes = index.u4(manifestAt + 20);
    long plainBytes = index.u4(manifestAt + 24);
    long start = prefixBytes + index.u4(manifestAt + 42);
    if (Math.max(packedBytes, plainBytes) > LONGEST_MANIFEST || start >= indexStart) {
      return "";
    }
    Bytes local = Bytes.read(file, start, LOCAL_BYTES);
    start += LOCAL_BYTES + local.u2(26) + local.u2(28);
    byte[] packed = Bytes.read(file, start, packedBytes).array();
    if (index.u2(manifestAt + 10) == 0) {
      return new String(packed, UTF_8);
    }
    try (Inflater inflater = new Inflater(true)) {
      byte[] plain = new byte[(int) plainBytes];
      inflater.setInput(packed);
      return new String(plain, 0, inflater.inflate(plain), UTF_8);
    }
  }

  private Bytes index(RandomAccessFile file) throws IOException {
    int longest = END64_BYTES + LOCATOR64_BYTES + END_BYTES + LONGEST_COMMENT;
    long start = Math.max(0, file.length() - longest);
    Bytes tail = Bytes.read(file, start, file.length() - start);
    for (int at = tail.length() - END_BYTES; at >= 0; at--) {
      if (tail.u4(at) == END && at + END_BYTES + tail.u2(at + 20) <= tail.length()) {
        boolean wide = at >= LOCATOR64_BYTES && tail.u4(at - LOCATOR64_BYTES) == LOCATOR64;
        int end = wide ? at - LOCATOR64_BYTES - END64_BYTES : at;
        long size = wide ? tail.u8(end + 40) : tail.u4(at + 12);
        indexStart = start + end - size;
        prefixBytes = indexStart - (wide ? tail.u8(end + 48) : tail.u4(at + 16));
        if (size >= 0 && indexStart >= 0 && prefixBytes >= 0) {
          return Bytes.read(file, indexStart, size);
        }
      }
    }
    throw new ZipException("no index");
  }
}
