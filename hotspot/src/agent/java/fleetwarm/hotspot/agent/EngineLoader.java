package fleetwarm.hotspot.agent;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Loads our classes from one jar, and never asks a loader of the service's. A URLClassLoader would
 * ask its parent first, and make a URL, a code source and a package for each class.
 *
 * <p>It reads the jar itself, which is not compressed and has no comment. ZipFile would start the
 * JDK's classes for jars and files, and they read their settings once, before main could make them.
 */
final class EngineLoader extends ClassLoader implements Supplier<File>, Consumer<IntUnaryOperator> {
  private static final int END = 0x06054b50;
  private static final int END_BYTES = 22;
  private static final int ENTRY_BYTES = 46;
  private static final int LOCAL_BYTES = 30;
  private static final String SUFFIX = ".class";

  private final RandomAccessFile file;
  private final byte[] index;

  /**
   * Open addressing: where each entry stands in the index, plus one. A map would be slow to fill.
   */
  private final int[] entries;

  private final File path;
  private Optional<IntUnaryOperator> hiding = Optional.empty();

  EngineLoader(File path, ClassLoader parent) throws IOException {
    super("fleetwarm", parent);
    this.path = path;
    // The service's -ea is not meant for us.
    clearAssertionStatus();
    file = new RandomAccessFile(path, "r");
    byte[] end = read(file.length() - END_BYTES, END_BYTES);
    if (int4(end, 0) != END) {
      throw new IOException(path + " is damaged");
    }
    index = read(int4(end, 16), int4(end, 12));
    entries = new int[4 * int2(end, 10) + 1];
    for (int at = 0; at < index.length; ) {
      int nameBytes = int2(index, at + 28);
      int slot = slotOf(index, at + ENTRY_BYTES, nameBytes);
      while (entries[slot] != 0) {
        slot = (slot + 1) % entries.length;
      }
      entries[slot] = at + 1;
      at += ENTRY_BYTES + nameBytes + int2(index, at + 30) + int2(index, at + 32);
    }
  }

  /** The jar. */
  @Override
  public File get() {
    return path;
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
    boolean ours =
        name.startsWith("fleetwarm.")
            || name.startsWith("org.objectweb.asm.")
            || name.startsWith("org.bouncycastle.");
    int before = hide(ours ? 1 : 0);
    try {
      Class<?> loaded = ours ? findLoadedClass(name) : findInJdk(name);
      return loaded != null ? loaded : findClass(name);
    } finally {
      hide(before);
    }
  }

  /** The parent would note each name in a map, and race there with the service's threads. */
  private Class<?> findInJdk(String name) throws ClassNotFoundException {
    Class<?> inBase = Class.forName(Object.class.getModule(), name);
    return inBase != null ? inBase : getParent().loadClass(name);
  }

  @Override
  protected synchronized Class<?> findClass(String name) throws ClassNotFoundException {
    int at = find(name.replace('.', '/').concat(SUFFIX).getBytes(StandardCharsets.ISO_8859_1));
    if (at < 0) {
      throw new ClassNotFoundException(name);
    }
    try {
      long start = int4(index, at + 42);
      byte[] local = read(start, LOCAL_BYTES);
      byte[] bytes =
          read(start + LOCAL_BYTES + int2(local, 26) + int2(local, 28), int4(index, at + 24));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** Where an entry stands in the index, or -1. */
  private int find(byte[] name) {
    int slot = slotOf(name, 0, name.length);
    for (; entries[slot] != 0; slot = (slot + 1) % entries.length) {
      int at = entries[slot] - 1;
      int from = at + ENTRY_BYTES;
      if (Arrays.equals(index, from, from + int2(index, at + 28), name, 0, name.length)) {
        return at;
      }
    }
    return -1;
  }

  /** By a name's length and its last letters before the suffix. */
  private int slotOf(byte[] in, int from, int length) {
    int last = from + length - SUFFIX.length() - Integer.BYTES;
    return last < from ? 0 : (((int4(in, last) + length) * 0x9E3779B1) >>> 8) % entries.length;
  }

  private byte[] read(long start, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(start);
    file.readFully(bytes);
    return bytes;
  }

  private static int int2(byte[] in, int at) {
    return (in[at] & 0xFF) | (in[at + 1] & 0xFF) << 8;
  }

  private static int int4(byte[] in, int at) {
    return int2(in, at) | int2(in, at + 2) << 16;
  }
}
