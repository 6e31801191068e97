package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.vm.Digest;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * What a jar's index and manifest say. With ZipFile, which hashes and decodes every name, this
 * takes a cold JVM several times as long: see journal/starting-the-agent.md.
 */
final class Jar {
  /** The suffixes of archives that may hold code, each of four bytes, in any case. */
  private static final byte[] ARCHIVE_BYTES =
      ".jar .war .ear .rar .sar .nar .hpi .jpi .zip".getBytes(US_ASCII);

  /** The bits that put such a suffix into lower case. */
  private static final int LOWER_CASE = 0x20202000;

  private static final int ALL_LOWER_CASE = 0x20202020;

  static final long END = 0x06054b50;
  static final int END_BYTES = 22;
  private static final int LONGEST_COMMENT = 0xFFFF;
  private static final long LOCATOR64 = 0x07064b50;
  private static final int LOCATOR64_BYTES = 20;
  private static final int END64_BYTES = 56;
  private static final int ENTRY_BYTES = 46;
  private static final int LOCAL_BYTES = 30;
  private static final String MANIFEST = "META-INF/MANIFEST.MF";
  private static final int LONGEST_MANIFEST = 16 << 20;
  private static final byte[] VERSIONS = "META-INF/versions/".getBytes(US_ASCII);
  private static final byte[] HIDDEN_CLASS = ".classdata".getBytes(US_ASCII);

  /** The index is read in pieces of this size, which any one entry fits into. */
  private static final int WINDOW_BYTES = 200_000;

  /** Four bytes of names: "lass", ".cla", "data", "META" and ".zip". */
  private static final int CLASS = 0x7373616c;

  private static final int DOT_CLASS = 0x616c632e;
  private static final int DATA = 0x61746164;
  private static final int META = 0x4154454d;
  private static final int ZIP = 0x70697a2e;

  /** The sum of what the classes in their places, and the jars in it, add. */
  final long digest;

  private final File path;
  private final byte[] manifestName;

  /** One char for each byte, since a line may be folded within a letter. */
  private final String manifest;

  private long indexStart;
  private long indexEnd;

  /** The length of what comes before the jar proper, such as a launch script. */
  private long prefixBytes;

  private long contents;
  private long places;
  private long versions;
  private @Nullable Bytes manifestEntry;

  /** Throws {@link ZipException} if the file is no jar. It tells the coverage of what counts. */
  Jar(File path, CodeFile file, @Nullable Coverage coverage) throws IOException {
    this(path, file, coverage, MANIFEST);
  }

  private Jar(File path, CodeFile file, @Nullable Coverage coverage, String manifestName)
      throws IOException {
    this.path = path;
    this.manifestName = manifestName.getBytes(UTF_8);
    try {
      findIndex(file);
      for (long at = indexStart; at < indexEnd; ) {
        at += scan(file.read(at, (int) Math.min(WINDOW_BYTES, indexEnd - at)), file, coverage);
      }
      manifest = manifestEntry == null ? "" : manifest(file, manifestEntry);
    } catch (IndexOutOfBoundsException | DataFormatException | EOFException e) {
      throw new ZipException(path + " is damaged");
    }
    digest =
        contents + places + (attribute("Multi-Release").equalsIgnoreCase("true") ? versions : 0);
  }

  /** Of a nested archive's index alone. */
  private Jar(File path, byte[] index) throws IOException {
    this.path = path;
    manifestName = MANIFEST.getBytes(UTF_8);
    manifest = "";
    if (scan(index, null, null) != index.length) {
      throw new EOFException();
    }
    digest = contents;
  }

  static Jar of(File path) throws IOException {
    try (CodeFile file = new CodeFile(path)) {
      return new Jar(path, file, null);
    }
  }

  /** The text of a small file in a jar, which is read as the manifest is, or "". */
  static String textIn(File path, String name) throws IOException {
    try (CodeFile file = new CodeFile(path)) {
      return decode(new Jar(path, file, null, name).manifest);
    } catch (ZipException noJar) {
      return "";
    }
  }

  long checksumOfIndex(CodeFile file) throws IOException {
    return file.checksum(indexStart, indexEnd - indexStart);
  }

  /**
   * The digest without regard to places and versions, which a folder with the same files has too.
   */
  long contents() {
    return contents;
  }

  /** The files that an attribute lists as URLs, as {@code Class-Path} does. */
  List<File> files(String attribute) throws IOException {
    return files(attribute, /* alsoAsNamed= */ false);
  }

  /** Only some loaders follow the links to a jar before they look for what it names. */
  List<File> classPathOfAnyLoader() throws IOException {
    return files("Class-Path", /* alsoAsNamed= */ true);
  }

  private List<File> files(String attribute, boolean alsoAsNamed) throws IOException {
    List<File> files = new ArrayList<>();
    boolean isClassPath = attribute.equals("Class-Path");
    String urls = attribute(attribute);
    for (String url :
        (isClassPath ? urls.replace('\t', ' ').replace('\f', ' ') : urls).split(" ")) {
      File named = url.isEmpty() ? null : isClassPath ? fileOnClassPath(url) : fileOf(url);
      if (named != null && named.isAbsolute()) {
        files.add(named);
      } else if (named != null) {
        File real = path.getCanonicalFile();
        File beside = new File(real.getParentFile(), named.getPath());
        if (isClassPath && named.getPath().contains("..")) {
          files.add(withoutDots(beside));
        }
        files.add(beside);
        if (alsoAsNamed && !real.equals(path.getAbsoluteFile())) {
          files.add(withoutDots(new File(path.getAbsoluteFile().getParentFile(), named.getPath())));
        }
      }
    }
    return files;
  }

  /** As in a URL, where {@code ..} takes a name away even if that is a link's. */
  private static File withoutDots(File absolute) {
    File file = new File("/");
    for (String name : absolute.getPath().split("/")) {
      if (name.equals("..")) {
        file = file.getParent() == null ? file : file.getParentFile();
      } else if (!name.isEmpty() && !name.equals(".")) {
        file = new File(file, name);
      }
    }
    return file;
  }

  /**
   * As {@code new URL(jar, url)} reads it, which takes more than a URI does, but would look for the
   * handlers of other schemes. Null if it is not that of a file.
   */
  private static @Nullable File fileOnClassPath(String url) {
    String path = url.indexOf('#') < 0 ? url : url.substring(0, url.indexOf('#'));
    int colon = path.indexOf(':');
    if (colon > 0 && isScheme(path.substring(0, colon))) {
      if (!path.regionMatches(true, 0, "file:", 0, 5)) {
        return null;
      }
      path = path.substring(colon + 1);
    }
    if (path.startsWith("//")) {
      int hostEnd = path.indexOf('/', 2);
      path = hostEnd < 0 ? "" : path.substring(hostEnd);
    }
    byte[] bytes = path.getBytes(UTF_8);
    int length = 0;
    for (int at = 0; at < bytes.length; at++) {
      int next = bytes[at] & 0xFF;
      if (next == '%') {
        next = at + 2 < bytes.length ? hex(bytes[at + 1]) << 4 | hex(bytes[at + 2]) : -1;
        at += 2;
      }
      if (next <= 0) {
        return null;
      }
      bytes[length++] = (byte) next;
    }
    return length == 0 ? null : new File(new String(bytes, 0, length, UTF_8));
  }

  private static boolean isScheme(String name) {
    for (int i = 1; i < name.length(); i++) {
      if (!Character.isLetterOrDigit(name.charAt(i)) && "+-.".indexOf(name.charAt(i)) < 0) {
        return false;
      }
    }
    return Character.isLetter(name.charAt(0));
  }

  private static int hex(byte digit) {
    return Character.digit(digit & 0xFF, 16);
  }

  /** Null if it is not that of a file. */
  static @Nullable File fileOf(String url) {
    if (url.indexOf(':') < 0 && url.indexOf('%') < 0) {
      return new File(url);
    }
    try {
      URI uri = URI.create(url);
      boolean isFile = !uri.isAbsolute() || uri.getScheme().equals("file");
      return isFile && uri.getPath() != null ? new File(uri.getPath()) : null;
    } catch (IllegalArgumentException noUrl) {
      return null;
    }
  }

  /** An attribute of the manifest's main section, or "". */
  String attribute(String name) {
    // The JDK's native code for agents takes the first of a name, and its Java code the last.
    boolean takesFirst = name.equals("Premain-Class") || name.equals("Boot-Class-Path");
    String head = name + ": ";
    String text = mainSection(manifest).replace("\r\n", "\n").replace('\r', '\n');
    String value = "";
    for (int at = 0; at < text.length() && text.charAt(at) >= ' '; ) {
      int end = text.indexOf('\n', at);
      while (end >= 0 && text.startsWith(" ", end + 1)) {
        end = text.indexOf('\n', end + 1);
      }
      end = end < 0 ? text.length() : end;
      if (text.regionMatches(true, at, head, 0, head.length())) {
        value = text.substring(at + head.length(), end).replace("\n ", "");
        if (takesFirst) {
          break;
        }
      }
      at = end + 1;
    }
    return decode(value);
  }

  /** A signed jar's manifest goes on for megabytes. */
  private static String mainSection(String manifest) {
    int end = manifest.indexOf("\n\r\n");
    end = end < 0 ? manifest.indexOf("\n\n") : end;
    return end < 0 ? manifest : manifest.substring(0, end);
  }

  private static String decode(String bytes) {
    return new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }

  /** What a class adds to a digest by lying at a path, in a jar or a folder. */
  static long ofPlace(long content, byte[] text, int start, int end) {
    CRC32 checksum = new CRC32();
    checksum.update(text, start, end - start);
    return Digest.mix(content, checksum.getValue());
  }

  /** Returns the length of the whole entries at the start of a piece of the index. */
  private int scan(byte[] index, @Nullable CodeFile file, @Nullable Coverage coverage)
      throws IOException {
    int manifestSuffix = int4(manifestName, manifestName.length - 4) | ALL_LOWER_CASE;
    int at = 0;
    while (at + ENTRY_BYTES <= index.length) {
      int lengths = int4(index, at + 28);
      int name = at + ENTRY_BYTES;
      int nameEnd = name + (lengths & 0xFFFF);
      int next = nameEnd + (lengths >>> 16) + (int4(index, at + 32) & 0xFFFF);
      if (next > index.length) {
        break;
      }
      int suffix = int4(index, nameEnd - 4);
      if ((suffix == CLASS && int4(index, nameEnd - 6) == DOT_CLASS)
          || ((byte) suffix == '.'
              && isArchive(suffix | LOWER_CASE)
              && !((suffix | LOWER_CASE) == ZIP
                  && file != null
                  && isData(file, new Bytes(Arrays.copyOfRange(index, at, name)))))
          || (suffix == DATA && has(index, nameEnd - HIDDEN_CLASS.length, HIDDEN_CLASS))) {
        long content = Coverage.ofContent(int4(index, at + 16), int4(index, at + 24));
        contents += content;
        places += suffix == CLASS ? ofPlace(content, index, name, nameEnd) : 0;
        if (coverage != null) {
          coverage.add(content);
        }
        if (int4(index, name) == META && has(index, name, VERSIONS)) {
          versions += Coverage.atPlace(content, new String(index, name, nameEnd - name, UTF_8));
        }
      } else if ((suffix | ALL_LOWER_CASE) == manifestSuffix
          && nameEnd - name == manifestName.length
          && isManifest(index, name)) {
        manifestEntry = new Bytes(Arrays.copyOfRange(index, at, name));
      }
      at = next;
    }
    if (at == 0) {
      throw new EOFException();
    }
    return at;
  }

  /** The JDK finds a manifest in any case, but no other file. */
  private boolean isManifest(byte[] index, int name) {
    return has(index, name, manifestName)
        || (MANIFEST.equals(new String(manifestName, ISO_8859_1))
            && MANIFEST.equalsIgnoreCase(new String(index, name, manifestName.length, ISO_8859_1)));
  }

  /** A nested .zip is often a resource, whose times differ in each build. In doubt it is code. */
  private boolean isData(CodeFile file, Bytes entry) throws IOException {
    try {
      return new Jar(path, NestedZip.indexOf(file, entry, dataStart(file, entry))).digest == 0;
    } catch (IndexOutOfBoundsException | EOFException noPlainArchive) {
      return false;
    }
  }

  private long dataStart(CodeFile file, Bytes entry) throws IOException {
    long start = prefixBytes + entry.u4(42);
    Bytes local = Bytes.read(file, start, LOCAL_BYTES);
    return start + LOCAL_BYTES + local.u2(26) + local.u2(28);
  }

  static boolean isArchive(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return bytes.length >= 4 && isArchive(int4(bytes, bytes.length - 4) | LOWER_CASE);
  }

  private static boolean isArchive(int suffix) {
    for (int at = 0; at < ARCHIVE_BYTES.length; at += 5) {
      if (ARCHIVE_BYTES[at + 1] == (byte) (suffix >> 8) && int4(ARCHIVE_BYTES, at) == suffix) {
        return true;
      }
    }
    return false;
  }

  private static boolean has(byte[] index, int at, byte[] text) {
    int end = Math.min(index.length, at + text.length);
    return Arrays.equals(index, at, end, text, 0, text.length);
  }

  /** A leaf, since calls are most of what the scan costs before it is compiled. */
  private static int int4(byte[] in, int at) {
    return (in[at] & 0xFF)
        | (in[at + 1] & 0xFF) << 8
        | (in[at + 2] & 0xFF) << 16
        | in[at + 3] << 24;
  }

  private String manifest(CodeFile file, Bytes entry) throws IOException, DataFormatException {
    long packedBytes = entry.u4(20);
    long plainBytes = entry.u4(24);
    if (Math.max(packedBytes, plainBytes) > LONGEST_MANIFEST
        || prefixBytes + entry.u4(42) >= indexStart) {
      return "";
    }
    byte[] packed = Bytes.read(file, dataStart(file, entry), packedBytes).array();
    if (entry.u2(10) == 0) {
      return new String(packed, ISO_8859_1);
    }
    try (Inflater inflater = new Inflater(true)) {
      byte[] plain = new byte[(int) plainBytes];
      inflater.setInput(packed);
      return new String(plain, 0, inflater.inflate(plain), ISO_8859_1);
    }
  }

  private void findIndex(CodeFile file) throws IOException {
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
          indexEnd = indexStart + size;
          return;
        }
      }
    }
    throw new ZipException("no index");
  }
}
