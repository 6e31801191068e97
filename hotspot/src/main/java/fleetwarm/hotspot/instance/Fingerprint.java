package fleetwarm.hotspot.instance;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.Digest;
import fleetwarm.hotspot.vm.VmConfig;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.function.Supplier;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * What tells one build on one kind of JVM from another. It decides which entries an instance gets,
 * but not whether they are right: each claims the classes that it was compiled from, as loaded.
 */
final class Fingerprint implements Supplier<Hash> {
  /** Enough of the JVM's library to hold the number that its linker gave it. */
  private static final int BUILD_ID_BYTES = 4096;

  private final File engine;
  private final String searchPath;
  private @Nullable Hash hash;

  Fingerprint(File engine, Properties properties) {
    this.engine = engine;
    searchPath =
        properties.getProperty("java.class.path")
            + File.pathSeparator
            + properties.getProperty("jdk.module.path", "");
  }

  @Override
  public synchronized Hash get() {
    if (hash == null) {
      try {
        hash = compute();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the class path: " + e.getMessage(), e);
      }
    }
    return hash;
  }

  private Hash compute() throws IOException {
    ByteWriter out = new ByteWriter().string(VmConfig.machine()).string(VmConfig.moduleOptions());
    File jvm = new File(System.getProperty("java.home"), "lib/server/libjvm.so");
    try (InputStream in = new FileInputStream(jvm)) {
      out.unsigned(jvm.length()).unsigned(Digest.of(in.readNBytes(BUILD_ID_BYTES)));
    }
    add(engine, new HashSet<>(), out);
    return Hash.of(addAll(searchPath, out).toByteArray());
  }

  /** Adds a digest of each jar and folder of a class path or module path. */
  static ByteWriter addAll(String searchPath, ByteWriter out) throws IOException {
    Set<File> seen = new HashSet<>();
    for (String entry : searchPath.split(File.pathSeparator)) {
      if (!entry.isEmpty()) {
        add(new File(entry), seen, out);
      }
    }
    return out;
  }

  private static void add(File entry, Set<File> seen, ByteWriter out) throws IOException {
    if (!entry.exists() || !seen.add(entry.getCanonicalFile())) {
      return;
    }
    if (entry.isDirectory()) {
      out.unsigned(ofFolder(entry, "", seen));
      return;
    }
    try (JarFile jar = new JarFile(entry, false)) {
      out.unsigned(ofJar(jar));
      Manifest manifest = jar.getManifest();
      String further =
          manifest == null ? null : manifest.getMainAttributes().getValue("Class-Path");
      for (StringTokenizer urls = new StringTokenizer(further == null ? "" : further);
          urls.hasMoreTokens(); ) {
        URI named = entry.getCanonicalFile().toURI().resolve(urls.nextToken());
        if ("file".equals(named.getScheme())) {
          add(new File(named.getPath()), seen, out);
        }
      }
    } catch (ZipException | IllegalArgumentException notUsable) {
      // The JVM passes over such an entry too.
    }
  }

  /** The checksums of a jar's files, in any order, which takes no more than its index. */
  private static long ofJar(JarFile jar) {
    long sum = 0;
    for (Enumeration<JarEntry> files = jar.entries(); files.hasMoreElements(); ) {
      JarEntry file = files.nextElement();
      sum +=
          file.isDirectory()
              ? 0
              : Digest.mix(Digest.mix(file.getName().hashCode(), file.getCrc()), file.getSize());
    }
    return sum;
  }

  /** Only classes and modules: a folder such as {@code .} also holds logs and data. */
  private static long ofFolder(File folder, String prefix, Set<File> seen) throws IOException {
    long sum = 0;
    for (File file : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
      String name = prefix + file.getName();
      if (name.endsWith(".class") && file.isFile()) {
        CRC32 checksum = new CRC32();
        checksum.update(Files.readAllBytes(file.toPath()));
        sum += Digest.mix(name.hashCode(), checksum.getValue());
      } else if (name.endsWith(".jar") && prefix.isEmpty() && isOnModulePath(folder)) {
        try (JarFile jar = new JarFile(file, false)) {
          sum += ofJar(jar);
        }
      } else if (file.isDirectory()
          && !file.getName().contains(".")
          && seen.add(file.getCanonicalFile())) {
        sum += ofFolder(file, name + "/", seen);
      }
    }
    return sum;
  }

  private static boolean isOnModulePath(File folder) {
    return List.of(System.getProperty("jdk.module.path", "").split(File.pathSeparator))
        .contains(folder.getPath());
  }
}
