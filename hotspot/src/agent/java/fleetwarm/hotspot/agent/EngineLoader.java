package fleetwarm.hotspot.agent;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads our classes from one jar, and never asks a loader of the service's. A URLClassLoader would
 * ask its parent first, and make a URL, a code source and a package for each class.
 */
final class EngineLoader extends ClassLoader implements Supplier<File>, Consumer<IntUnaryOperator> {
  private final ZipFile jar;
  private Optional<IntUnaryOperator> hiding = Optional.empty();

  EngineLoader(File jar, ClassLoader parent) throws IOException {
    super("fleetwarm", parent);
    this.jar = new ZipFile(jar);
    // The service's -ea is not meant for us.
    clearAssertionStatus();
  }

  /** The jar. */
  @Override
  public File get() {
    return new File(jar.getName());
  }

  /** Takes what hides a thread from agents with 1, shows it with 0, and gives what it was. */
  @Override
  public synchronized void accept(IntUnaryOperator hiding) {
    this.hiding = Optional.of(hiding);
  }

  private int hide(int hidden) {
    return hiding.isPresent() ? hiding.get().applyAsInt(hidden) : 0;
  }

  /** No transformer sees a class of ours. Each sees the JDK's, which the service shares. */
  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    boolean ours = name.startsWith("fleetwarm.") || name.startsWith("org.objectweb.asm.");
    int before = hide(ours ? 1 : 0);
    try {
      Class<?> loaded = ours ? findLoadedClass(name) : getParent().loadClass(name);
      return loaded != null ? loaded : findClass(name);
    } finally {
      hide(before);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    ZipEntry entry = jar.getEntry(name.replace('.', '/').concat(".class"));
    if (entry == null) {
      throw new ClassNotFoundException(name);
    }
    try (InputStream in = jar.getInputStream(entry)) {
      byte[] bytes = new byte[(int) entry.getSize()];
      return defineClass(name, bytes, 0, in.readNBytes(bytes, 0, bytes.length));
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
