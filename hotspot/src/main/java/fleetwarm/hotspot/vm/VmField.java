package fleetwarm.hotspot.vm;

import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A field of a loaded class. */
public final class VmField {
  /** What {@link #read} gives for a null reference. */
  public static final Object NULL = new Object();

  private static final String INFO = Natives.PACKAGE + "HotSpotResolvedObjectTypeImpl$FieldInfo";
  private static final long NAME = Hidden.offsetOf(INFO, "nameIndex");
  private static final long DESCRIPTOR = Hidden.offsetOf(INFO, "signatureIndex");
  private static final long OFFSET = Hidden.offsetOf(INFO, "offset");
  private static final long FLAGS = Hidden.offsetOf(INFO, "classfileFlags");
  private static final long VM_FLAGS = Hidden.offsetOf(INFO, "internalFlags");
  private static final int INJECTED = 1 << Layout.constant("FieldInfo::FieldFlags::_ff_injected");
  private static final int STABLE = 1 << Layout.constant("FieldInfo::FieldFlags::_ff_stable");

  /** The value of a primitive, by its bits. */
  public record Bits(long value) {}

  final long nameDigest;
  final long digest;
  private final int offset;
  private final int flags;
  private final char kind;

  private VmField(Object info, VmPool pool) {
    long descriptor = pool.symbolAt(Layout.MEMORY.getInt(info, DESCRIPTOR));
    nameDigest = Digest.ofSymbol(pool.symbolAt(Layout.MEMORY.getInt(info, NAME)));
    offset = Layout.MEMORY.getInt(info, OFFSET);
    flags = Layout.MEMORY.getInt(info, FLAGS);
    kind = (char) Layout.MEMORY.getByte(descriptor + Layout.SYMBOL_BODY);
    long stable = Layout.MEMORY.getInt(info, VM_FLAGS) & STABLE;
    digest =
        Digest.mix(
            Digest.mix(nameDigest, Digest.ofSymbol(descriptor)),
            (long) offset << 32 | stable << 16 | flags);
  }

  /** The fields that a class declares, without those that the VM adds. */
  static List<VmField> of(long klass, VmPool pool) {
    List<VmField> fields = new ArrayList<>();
    for (Object info : Natives.fieldsOf(klass)) {
      if ((Layout.MEMORY.getInt(info, VM_FLAGS) & INJECTED) == 0) {
        fields.add(new VmField(info, pool));
      }
    }
    return fields;
  }

  public boolean isStatic() {
    return Modifier.isStatic(flags);
  }

  /**
   * Reads the field, if its value is settled: one that is not final is settled once it is set.
   *
   * @param holder an instance of the field's class, or that class itself for a static
   * @return the object, {@link #NULL} or {@link Bits}; or null if it is not settled
   */
  public @Nullable Object read(Object holder) {
    return read(holder, offset, kind, Modifier.isFinal(flags));
  }

  /** The same for an element of an array. Null too if the array has no such element. */
  public static @Nullable Object readElement(Object array, int index, boolean settled) {
    Class<?> type = array.getClass();
    if (!type.isArray() || index < 0 || index >= Array.getLength(array)) {
      return null;
    }
    long at =
        Layout.MEMORY.arrayBaseOffset(type) + (long) index * Layout.MEMORY.arrayIndexScale(type);
    return read(array, at, type.getName().charAt(1), settled);
  }

  private static @Nullable Object read(Object holder, long at, char kind, boolean settled) {
    if (kind == 'L' || kind == '[') {
      Object value = Layout.MEMORY.getReferenceVolatile(holder, at);
      return value == null && settled ? NULL : value;
    }
    long bits =
        switch (kind) {
          case 'Z', 'B' -> Layout.MEMORY.getByteVolatile(holder, at);
          case 'C' -> Layout.MEMORY.getCharVolatile(holder, at);
          case 'S' -> Layout.MEMORY.getShortVolatile(holder, at);
          case 'I', 'F' -> Layout.MEMORY.getIntVolatile(holder, at);
          default -> Layout.MEMORY.getLongVolatile(holder, at);
        };
    return bits != 0 || settled ? new Bits(bits) : null;
  }
}
