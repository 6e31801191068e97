package fleetwarm.app.classpath;

import fleetwarm.codec.ByteWriter;
import java.io.File;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The classes of a class path, read once and kept in memory. What is loaded is therefore what was
 * fingerprinted, whatever happens to the files afterwards.
 */
public final class BuildClasses implements Classes {
  /**
   * A folder that cannot be listed, its path below its place, and the classes that hide its own.
   */
  private record Unlisted(File folder, String prefix, Set<String> earlier) {}

  /** For a class's name and its place in the map. */
  private static final int ROW_BYTES = 128;

  private final List<Unlisted> unlisted = new ArrayList<>();
  private Map<String, byte[]> classes = new HashMap<>();
  private final Set<File> filesRead = new HashSet<>();
  private final @Nullable Sources sources;
  private byte @Nullable [] codeDigest;

  private BuildClasses(@Nullable Sources sources) {
    this.sources = sources;
  }

  /** Reads a class path. Of two classes with one name, the first on the path is the build's. */
  public static BuildClasses read(String classPath) throws IOException {
    return read(classPath, null);
  }

  /** Also tells {@code sources} of every place that it looks in. */
  static BuildClasses read(String classPath, @Nullable Sources sources) throws IOException {
    BuildClasses build = new BuildClasses(sources);
    for (File entry : SearchPath.entries(classPath)) {
      if (!entry.exists()) {
        throw new IOException("the class path names " + entry + ", which does not exist");
      }
      build.add(new Place(entry, Place.Origin.COMMAND_LINE));
    }
    return build;
  }

  private void add(Place place) throws IOException {
    Place.Contents contents = readOnce(place);
    if (contents == null) {
      return;
    }
    Map<String, byte[]> found = contents.classes();
    if (found.size() > classes.size()) {
      found.putAll(classes);
      classes = found;
    } else {
      found.keySet().removeAll(classes.keySet());
      classes.putAll(found);
    }
    for (Place next : contents.next()) {
      add(next);
    }
  }

  private Place.@Nullable Contents readOnce(Place place) throws IOException {
    File file = place.file();
    try {
      if (sources != null) {
        sources.add(place);
      }
      boolean folder = place.isFolder();
      if (!(folder || place.isJar()) || !filesRead.add(file)) {
        return null;
      }
      return folder ? readFolder(file) : ClassJar.read(file);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + " on the class path: " + e.getMessage(), e);
    }
  }

  private Place.Contents readFolder(File folder) throws IOException {
    Map<String, File> closed = new HashMap<>();
    Map<String, byte[]> found = ClassFolder.read(folder, closed);
    for (Map.Entry<String, File> each : closed.entrySet()) {
      unlisted.add(new Unlisted(each.getValue(), each.getKey(), names()));
    }
    return new Place.Contents(found, List.of());
  }

  /** Returns the internal names of all classes. */
  public Set<String> names() {
    return Set.copyOf(classes.keySet());
  }

  @Override
  public byte @Nullable [] classBytes(String internalName) {
    for (Unlisted place : unlisted) {
      if (internalName.startsWith(place.prefix)
          && !internalName.contains(".")
          && !place.earlier.contains(internalName)) {
        String name = internalName.substring(place.prefix.length()) + ClassFolder.SUFFIX;
        try {
          return ClassFolder.readClass(new File(place.folder, name));
        } catch (IOException absent) {
          // Later places may have it.
        }
      }
    }
    return classes.get(internalName);
  }

  @Override
  public long heldBytes() {
    return fileBytes() + (long) ROW_BYTES * classes.size();
  }

  @Override
  public long fileBytes() {
    long bytes = 0;
    for (byte[] file : classes.values()) {
      bytes += file.length;
    }
    return bytes;
  }

  @Override
  public @Nullable File unlistedFolder() {
    return unlisted.isEmpty() ? null : unlisted.get(0).folder;
  }

  @Override
  public synchronized byte[] codeDigest() {
    if (codeDigest == null) {
      codeDigest = digest();
    }
    return codeDigest.clone();
  }

  /** Digests all names and sizes, then all class bytes, in order of name. */
  private byte[] digest() {
    ByteWriter head = new ByteWriter();
    String[] names = classes.keySet().toArray(new String[0]);
    Arrays.sort(names);
    byte[][] files = new byte[names.length][];
    head.unsigned(names.length);
    for (int i = 0; i < names.length; i++) {
      byte[] file = Objects.requireNonNull(classes.get(names[i]));
      head.string(names[i]).unsigned(file.length);
      files[i] = file;
    }
    MessageDigest sha256 = newSha256();
    sha256.update(head.toByteArray());
    for (byte[] file : files) {
      sha256.update(file);
    }
    return sha256.digest();
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
