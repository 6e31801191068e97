package fleetwarm.app.classpath;

import fleetwarm.codec.ByteWriter;
import java.io.File;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The classes of a class path, read once and kept in memory. What is loaded is therefore what was
 * fingerprinted, whatever happens to the files afterwards.
 */
public final class BuildClasses {
  private final Map<String, byte[]> classes;

  private BuildClasses(Map<String, byte[]> classes) {
    this.classes = classes;
  }

  /** Reads a class path. Of two classes with one name, the first on the path is the build's. */
  public static BuildClasses read(String classPath) throws IOException {
    Map<String, byte[]> classes = new HashMap<>();
    for (File entry : SearchPath.entries(classPath)) {
      Map<String, byte[]> found = readEntry(entry);
      if (found.size() > classes.size()) {
        found.putAll(classes);
        classes = found;
      } else {
        found.keySet().removeAll(classes.keySet());
        classes.putAll(found);
      }
    }
    return new BuildClasses(classes);
  }

  private static Map<String, byte[]> readEntry(File entry) throws IOException {
    if (!entry.exists()) {
      throw new IOException("the class path names " + entry + ", which does not exist");
    }
    try {
      return entry.isDirectory() ? ClassFolder.read(entry) : ClassJar.read(entry);
    } catch (IOException e) {
      throw new IOException("cannot read " + entry + " on the class path: " + e.getMessage(), e);
    }
  }

  /** Returns a class file, which the caller must not change. */
  public byte @Nullable [] classBytes(String internalName) {
    return classes.get(internalName);
  }

  /**
   * Returns the SHA-256 that identifies this build as run by this engine on this Java release.
   *
   * <p>The release counts because the optimizer folds library calls with the host's own library,
   * and {@code Double.toString} or {@code Character.isLetter} differ between releases.
   */
  public byte[] fingerprint() {
    return fingerprint(EngineDigest.read(), System.getProperty("java.specification.version"));
  }

  byte[] fingerprint(byte[] engine, String javaRelease) {
    return digest(new ByteWriter().bytes(engine).string(javaRelease));
  }

  /** Digests {@code head}, then all names and sizes, then all class bytes, in order of name. */
  byte[] digest(ByteWriter head) {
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
