package fleetwarm.runtime.model;

import java.util.Arrays;
import org.objectweb.asm.ClassReader;

/**
 * Looks for a stranger among the classes that a class file names: one that is neither the JDK's nor
 * {@linkplain Modules#settled settled}. Only the stock JVM's verifier knows whether it needs one.
 */
final class Strangers {
  private static final int UTF8 = 1;

  private Strangers() {}

  /**
   * Lists the entries of a pool that may name classes. It is called as the class file is read,
   * while that is in the processor's cache.
   */
  static int[] candidates(ClassReader reader, byte[] bytes) {
    int[] found = new int[16];
    int count = 0;
    for (int index = reader.getItemCount() - 1, next = reader.header + 1; index > 0; index--) {
      int item = reader.getItem(index);
      if (item != 0) {
        int tag = bytes[item - 1];
        // Another text that looks like a descriptor only costs a needless verification.
        if (tag == UTF8
            ? bytes[item + 2] == '(' || bytes[next - 2] == ';'
            : tag == ConstantPool.CLASS) {
          found = count < found.length ? found : Arrays.copyOf(found, 2 * count);
          found[count++] = index;
        }
        next = item;
      }
    }
    return Arrays.copyOf(found, count);
  }

  static boolean areNamedBy(GuestModule module) {
    ConstantPool pool = module.pool();
    for (int index : pool.namingEntries) {
      if (pool.tag(index) == UTF8
          ? areIn(pool.utf8(index), module.modules)
          : isStranger(pool.className(index), module.modules)) {
        return true;
      }
    }
    return false;
  }

  private static boolean areIn(String descriptor, Modules modules) {
    if (descriptor.isEmpty()
        || "(L[".indexOf(descriptor.charAt(0)) < 0
        || descriptor.contains("<")) {
      return false; // No verifier reads a generic signature.
    }
    for (int at = descriptor.indexOf('L'); at >= 0; ) {
      int end = descriptor.indexOf(';', at);
      if (end < 0 || isStranger(descriptor.substring(at + 1, end), modules)) {
        return end >= 0;
      }
      at = descriptor.indexOf('L', end);
    }
    return false;
  }

  private static boolean isStranger(String name, Modules modules) {
    return !name.startsWith("java/") && !name.startsWith("[") && modules.settled(name) == null;
  }
}
