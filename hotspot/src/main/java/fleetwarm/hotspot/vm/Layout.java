package fleetwarm.hotspot.vm;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import jdk.internal.loader.BootLoader;
import jdk.internal.misc.Unsafe;

/** Where HotSpot keeps the fields of its metadata, by the tables that it publishes for tools. */
final class Layout {
  static final Unsafe MEMORY = Unsafe.getUnsafe();

  private static final Map<String, Long> OFFSETS = readDebuggerTable();

  static final long SYMBOL_LENGTH = offset("Symbol::_length");
  static final long SYMBOL_BODY = offset("Symbol::_body");
  static final long POINTERS = offset("Array<Method*>::_data");
  static final long BYTES = offset("Array<u1>::_data");
  static final long SHORTS = offset("Array<u2>::_data");

  private Layout() {}

  /** The offset of a field such as {@code Klass::_name}; for a static, its address. */
  static long offset(String field) {
    Long known = OFFSETS.get(field);
    return known != null ? known : Natives.CONFIG.getFieldOffset(field, Long.class, null);
  }

  static int constant(String name) {
    return Natives.CONFIG.getConstant(name, Integer.class);
  }

  static int u2(long address) {
    return MEMORY.getChar(address);
  }

  static byte[] bytesAt(long address, int length) {
    byte[] bytes = new byte[length];
    MEMORY.copyMemory(null, address, bytes, Unsafe.ARRAY_BYTE_BASE_OFFSET, length);
    return bytes;
  }

  static String textOf(long symbol) {
    return new String(
        bytesAt(symbol + SYMBOL_BODY, u2(symbol + SYMBOL_LENGTH)), StandardCharsets.UTF_8);
  }

  private static Map<String, Long> readDebuggerTable() {
    long stride = exported("gHotSpotVMStructEntryArrayStride");
    long type = exported("gHotSpotVMStructEntryTypeNameOffset");
    long field = exported("gHotSpotVMStructEntryFieldNameOffset");
    long offset = exported("gHotSpotVMStructEntryOffsetOffset");
    long isStatic = exported("gHotSpotVMStructEntryIsStaticOffset");
    long address = exported("gHotSpotVMStructEntryAddressOffset");
    Map<String, Long> offsets = new HashMap<>(1024);
    for (long row = exported("gHotSpotVMStructs"); MEMORY.getLong(row + type) != 0; row += stride) {
      offsets.put(
          cString(row + type) + "::" + cString(row + field),
          MEMORY.getLong(row + (MEMORY.getInt(row + isStatic) == 0 ? offset : address)));
    }
    return offsets;
  }

  private static long exported(String symbol) {
    long address = BootLoader.getNativeLibraries().find(symbol);
    if (address == 0) {
      throw new IllegalStateException("this JVM does not export " + symbol);
    }
    return MEMORY.getLong(address);
  }

  private static String cString(long pointer) {
    long start = MEMORY.getLong(pointer);
    int length = 0;
    while (MEMORY.getByte(start + length) != 0) {
      length++;
    }
    return new String(bytesAt(start, length), StandardCharsets.UTF_8);
  }
}
