package fleetwarm.sharing;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Turns the class files of one compile into one value for a {@link KeyedCache}, and back. */
public final class ClassFiles {
  private ClassFiles() {}

  /** Joins class files, given by their binary names such as {@code a.B$1}. */
  public static byte[] join(Map<String, byte[]> files) {
    ByteWriter out = new ByteWriter().unsigned(files.size());
    new TreeMap<>(files).forEach((name, file) -> out.string(name).bytes(file));
    return out.toByteArray();
  }

  /**
   * Defines all joined classes in a new loader, and calls one's public constructor that has no
   * parameters. They hide the parent's classes of the same names.
   *
   * @throws LinkageError if one of the classes cannot be defined
   * @throws IllegalArgumentException if the instance cannot be made
   */
  public static Object instantiate(byte[] joined, String className, ClassLoader parent) {
    ByteReader in = new ByteReader(joined);
    Map<String, byte[]> files = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      files.put(in.string(), in.bytes());
    }
    in.expectEnd();
    ClassLoader loader = new JoinedLoader(files, parent);
    try {
      // A bad class must fail now, while its key can still be compiled again.
      for (String name : files.keySet()) {
        loader.loadClass(name);
      }
      return loader.loadClass(className).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot make an instance of " + className, e);
    }
  }

  private static final class JoinedLoader extends ClassLoader {
    private final Map<String, byte[]> files;

    JoinedLoader(Map<String, byte[]> files, ClassLoader parent) {
      super(parent);
      this.files = files;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      byte[] file = files.get(name);
      if (file == null) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, file, 0, file.length);
    }
  }
}
