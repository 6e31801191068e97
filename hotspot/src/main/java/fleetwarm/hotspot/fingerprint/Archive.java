package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.zip.Content;
import fleetwarm.codec.zip.Entries;
import fleetwarm.codec.zip.Source;
import fleetwarm.codec.zip.Zip;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The digest of the code in a jar: of the path and the bytes of each class and nested archive.
 *
 * <p>Inflating takes several times as long as hashing, so bytes count as they are packed. Two ways
 * to pack one class are then two builds, which is safe. Only a small jar's classes are inflated.
 */
final class Archive {
  /** Of archives that may hold code. They count in any case. */
  private static final String[] SUFFIXES = {
    ".jar", ".war", ".ear", ".rar", ".sar", ".nar", ".hpi", ".jpi", ".zip"
  };

  static final int SUFFIX_LENGTH = 4;

  /** About a millisecond's work. */
  private static final int MOST_INFLATED_BYTES = 64 << 10;

  // Bits that tell how an entry was hashed.
  private static final int STORED = 1;
  private static final int DEFLATED = 2;
  private static final int BY_DIGEST = 4;

  /** Null if it holds no code. */
  final @Nullable Hash digest;

  final Manifest manifest;

  /** That of the nested archives, if Spring Boot makes it the class path. */
  @Nullable Hash order;

  /** Throws {@link ZipException} if no JDK would take the file for a jar. */
  Archive(File path, Source file) throws IOException {
    manifest = new Manifest(path);
    Hash found;
    try {
      found = ofCode(new Zip(file));
    } catch (ZipException odd) {
      if (!Zip.hasEndSignature(file)) {
        throw odd;
      }
      found = Hashes.of(file); // The JDK may run what we cannot parse, so all of it counts.
    }
    digest = found;
  }

  private @Nullable Hash ofCode(Zip zip) throws IOException {
    boolean isSmall = isSmall(zip);
    Hash orderOfArchives = Hash.of(new byte[0]);
    try (Digests code = new Digests();
        Repeats names = new Repeats(zip.mostEntries());
        Entries entry = zip.entries(Hashes.PIECE_BYTES)) {
      while (entry.advance()) {
        boolean isClass = isClass(entry.name());
        if (isClass || (isArchive(entry.name()) && !isData(entry))) {
          Hash one = ofEntry(entry, isClass && isSmall);
          // Of two entries with one name the JDK takes the last, so their order counts.
          int earlier = names.add(entry.name());
          code.add(earlier == 0 ? one : Hashes.placed(Integer.toString(earlier), one));
          orderOfArchives =
              isClass ? orderOfArchives : Hashes.placed(entry.name(), orderOfArchives);
        } else {
          manifest.offer(entry);
        }
      }
      order = manifest.attribute("Start-Class").isEmpty() ? null : orderOfArchives;
      Hash all = code.ofAll();
      boolean hasVersions = manifest.attribute("Multi-Release").equalsIgnoreCase("true");
      return all != null && hasVersions ? Hashes.placed("Multi-Release", all) : all;
    }
  }

  /** Agents hide their classes from the class path by the second suffix. */
  static boolean isClass(String name) {
    return name.endsWith(".class") || name.endsWith(".classdata");
  }

  static boolean isArchive(String name) {
    for (int i = 0; i < SUFFIXES.length; i++) {
      if (hasSuffix(name, SUFFIXES[i])) {
        return true;
      }
    }
    return false;
  }

  static boolean isCode(String name) {
    return isClass(name) || isArchive(name);
  }

  /** The archive that has a folder's path but for its suffix, or null. */
  static @Nullable File beside(File folder) {
    for (String suffix : SUFFIXES) {
      File archive = new File(folder.getPath().concat(suffix));
      if (FileNames.isFile(archive)) {
        return archive;
      }
    }
    return null;
  }

  /** Adds the digest that each file with code has once it is unpacked, alone or in its place. */
  static void addUnpacked(File archive, List<String> parts, Digests files, boolean placed)
      throws IOException {
    try (CodeFile file = new CodeFile(archive);
        Entries entry = new Zip(file).entries(Hashes.PIECE_BYTES)) {
      while (entry.advance()) {
        Hash content =
            isCode(entry.name()) && liesIn(parts, entry.name()) ? ofContent(entry) : null;
        if (content != null) {
          files.add(placed ? Hashes.placed(entry.name(), content) : content);
        }
      }
    }
  }

  /** No folders stand for the whole archive. */
  static boolean liesIn(List<String> folders, String place) {
    for (int i = 0; i < folders.size(); i++) {
      if (place.startsWith(folders.get(i).concat("/"))) {
        return true;
      }
    }
    return folders.isEmpty();
  }

  /** Null if it is damaged, which does no harm to the other entries. */
  private static @Nullable Hash ofContent(Entries entry) throws IOException {
    try (Content content = new Content(entry)) {
      return Hashes.of(content);
    } catch (ZipException damaged) {
      return null;
    }
  }

  private static Hash ofEntry(Entries entry, boolean inflates) throws IOException {
    Hash content = inflates ? ofContent(entry) : null;
    if (content != null) {
      return Hashes.placed(entry.name(), content);
    }
    int form = entry.isStored() ? STORED : DEFLATED;
    if (entry.packedSize() <= Hashes.PIECE_BYTES && entry.size() <= Source.MOST_BYTES) {
      return Hashes.placed(form, entry.name(), entry.readPacked());
    }
    byte[] digest = Hashes.of(entry.packed()).bytes();
    return Hashes.placed(form | BY_DIGEST, entry.name(), ByteBuffer.wrap(digest));
  }

  private static boolean isSmall(Zip zip) throws IOException {
    long bytes = 0;
    try (Entries entry = zip.entries(Hashes.PIECE_BYTES / 8)) {
      while (bytes <= MOST_INFLATED_BYTES && entry.advance()) {
        bytes += isClass(entry.name()) ? entry.size() : 0;
      }
    }
    return bytes <= MOST_INFLATED_BYTES;
  }

  /** A nested .zip is often a resource, whose times differ in each build. In doubt it is code. */
  private static boolean isData(Entries entry) throws IOException {
    if (!hasSuffix(entry.name(), ".zip") || entry.size() > Source.MOST_BYTES) {
      return false;
    }
    try (Content content = new Content(entry);
        Entries inner = new Zip(content).entries(Hashes.PIECE_BYTES)) {
      while (inner.advance()) {
        if (isCode(inner.name())) {
          return false;
        }
      }
      return true;
    } catch (ZipException noArchive) {
      return false;
    }
  }

  private static boolean hasSuffix(String name, String suffix) {
    int at = name.length() - SUFFIX_LENGTH;
    return at >= 0
        && name.charAt(at) == '.'
        && name.regionMatches(true, at, suffix, 0, SUFFIX_LENGTH);
  }
}
