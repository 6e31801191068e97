package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * Stands in for {@link Class#getName}, which interns the name. The service could tell that from
 * what {@code intern} returns. It needs no symbol table, so the start may use it too.
 */
public final class ClassNames {
  private static final long KEPT = Raw.UNSAFE.objectFieldOffset(Class.class, "name");
  private static final long LENGTH = VmTables.offset("Symbol::_length");
  private static final long BODY = VmTables.offset("Symbol::_body");

  private ClassNames() {}

  public static String of(Class<?> type) {
    if (Raw.UNSAFE.getReference(type, KEPT) != null || type.isPrimitive() || type.isHidden()) {
      return type.getName();
    }
    long symbol = Raw.word(VmClass.addressOf(type) + VmClass.NAME);
    byte[] bytes = Raw.bytes(symbol + BODY, Raw.u2(symbol + LENGTH));
    char[] letters = new char[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      if (bytes[i] < 0) {
        return type.getName(); // None of the JDK's, and other loaders mostly ask by themselves.
      }
      letters[i] = bytes[i] == '/' ? '.' : (char) bytes[i];
    }
    return new String(letters);
  }
}
