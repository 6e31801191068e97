package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.zip.Entries;
import fleetwarm.codec.zip.Zip;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** The main section of a jar's manifest, as the JDK reads it. */
final class Manifest {
  private static final String NAME = "META-INF/MANIFEST.MF";
  private static final int MOST_BYTES = 16 << 20;

  private final File path;

  /** One char for each byte, since a line may be folded within a letter. */
  private String text = "";

  /** It is empty until it is {@link #offer offered} its entry. */
  Manifest(File path) {
    this.path = path;
  }

  static Manifest of(File jar) throws IOException {
    Manifest manifest = new Manifest(jar);
    try (CodeFile file = new CodeFile(jar);
        Entries entry = new Zip(file).entries(Hashes.PIECE_BYTES)) {
      while (entry.advance()) {
        manifest.offer(entry);
      }
    } catch (ZipException odd) {
      // What it names is then no root, as a seeder will say.
    }
    return manifest;
  }

  /** That of a jar that has been unpacked into the folder. */
  static Manifest ofUnpacked(File folder) throws IOException {
    Manifest manifest = new Manifest(folder);
    File path = new File(folder, NAME);
    if (FileNames.isFile(path) && FileNames.canRead(path)) {
      try (CodeFile file = new CodeFile(path)) {
        byte[] bytes = new byte[(int) Math.min(file.length(), MOST_BYTES)];
        file.read(0, bytes, bytes.length);
        manifest.take(bytes);
      }
    }
    return manifest;
  }

  /** Reads an entry if it is the manifest, whose name may be in any case. */
  void offer(Entries entry) throws IOException {
    if (entry.name().equalsIgnoreCase(NAME) && entry.size() <= MOST_BYTES) {
      take(entry.read());
    }
  }

  private void take(byte[] bytes) {
    text = mainSection(new String(bytes, ISO_8859_1)).replace("\r\n", "\n").replace('\r', '\n');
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
        File real = FileNames.canonical(path);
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
  static File withoutDots(File absolute) {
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

  static boolean isScheme(String name) {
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
  private static @Nullable File fileOf(String url) {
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
}
