package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Raw;

/** Reads the JDK's private fields without reflection, which would load classes. */
final class JdkFields {
  private JdkFields() {}

  static Object readStatic(String classOfBase, String field) {
    Class<?> holder = Class.forName(Object.class.getModule(), classOfBase);
    return read(holder, holder, field);
  }

  static Object read(Object holder, Class<?> type, String field) {
    return Raw.UNSAFE.getReference(holder, Raw.UNSAFE.objectFieldOffset(type, field));
  }
}
