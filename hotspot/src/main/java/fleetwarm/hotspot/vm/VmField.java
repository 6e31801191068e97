package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A field that a pinned class declares. */
public final class VmField {
  /** What {@link #read} gives for a null reference. */
  public static final Object NULL = new Object();

  private static final long STREAM = VmTables.offset("InstanceKlass::_fieldinfo_stream");
  private static final long BYTES = VmTables.offset("Array<u1>::_data");
  private static final int STABLE = bit("stable");

  /** In older class files, any of a class's methods may store into its finals. */
  private static final int FIRST_WITH_TRUE_FINALS = 53;

  /** Each of these flags is followed by one more number. */
  private static final int WITH_NUMBER = bit("initialized") | bit("generic") | bit("contended");

  /** The value of a primitive, by its bits. */
  public record Bits(long value) {}

  public final VmClass holder;
  public final int offset;
  private final int index;
  private final long name;
  private final long descriptor;
  private final int access;
  private final int flags;
  private final long flagsAt;

  private VmField(VmClass holder, int index, Unsigned5 in, long stream) {
    this.holder = holder;
    this.index = index;
    name = holder.pool.symbolAt(in.next());
    descriptor = holder.pool.symbolAt(in.next());
    offset = in.next();
    access = in.next();
    flagsAt = stream + in.position();
    flags = in.next();
    for (int numbers = flags & WITH_NUMBER; numbers != 0; numbers &= numbers - 1) {
      in.next();
    }
  }

  /** Without those that the VM adds, which come last. */
  static List<VmField> allOf(VmClass type) {
    long stream = Raw.word(type.klass + STREAM);
    Unsigned5 in = new Unsigned5(Raw.bytes(stream + BYTES, Raw.i4(stream)), 0);
    int count = in.next();
    in.next();
    List<VmField> fields = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      fields.add(new VmField(type, i, in, stream + BYTES));
    }
    return fields;
  }

  static @Nullable VmField named(VmClass type, byte[] name) {
    VmField found = null;
    List<VmField> fields = type.fields();
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).hasName(name)) {
        if (found != null) {
          return null;
        }
        found = fields.get(i);
      }
    }
    return found;
  }

  public String name() {
    return VmSymbol.text(name);
  }

  boolean hasName(byte[] bytes) {
    return VmSymbol.is(name, bytes);
  }

  public String descriptor() {
    return VmSymbol.text(descriptor);
  }

  public boolean isStatic() {
    return Modifier.isStatic(access);
  }

  public boolean isPrivate() {
    return Modifier.isPrivate(access);
  }

  public boolean isFinal() {
    return Modifier.isFinal(access);
  }

  /** Tells whether the JDK promises that it keeps its first value other than zero. */
  public boolean isStable() {
    return (flags & STABLE) != 0;
  }

  /**
   * Reads the field, if its value is settled: one that is not final is settled once it is set.
   *
   * @param object an instance of the field's class, or that class itself for a static
   * @return the object, {@link #NULL} or {@link Bits}; or null if it is not settled
   */
  public @Nullable Object read(Object object) {
    return isUnfolded()
        ? null
        : read(object, offset, VmSymbol.first(descriptor), isFinal() && !isStable());
  }

  /** The same for an element of an array. Null too if the array has no such element. */
  public static @Nullable Object readElement(Object array, int index) {
    Class<?> type = array.getClass();
    if (!type.isArray() || index < 0 || index >= Array.getLength(array)) {
      return null;
    }
    long at = Raw.UNSAFE.arrayBaseOffset(type) + (long) index * Raw.UNSAFE.arrayIndexScale(type);
    return read(array, at, type.getName().charAt(1), false);
  }

  /** Tells whether it is a final that the compilers take for a field that can change. */
  public boolean isUnfolded() {
    return (Raw.u1(status()) & Unpublished.FIELD_FINAL_IS_WRITTEN_LATER) != 0;
  }

  /** For a redefinition that has come before the hook on those. */
  boolean hasGainedAStore() {
    if (holder.pool.classFileVersion() >= FIRST_WITH_TRUE_FINALS
        || !VmClass.hasBeenRedefined(holder.mirror())) {
      return false;
    }
    for (int i = 0; i < holder.methodCount(); i++) {
      VmMethod method = holder.method(i);
      if (method.codeSize() > 0 && !method.name().equals(isStatic() ? "<clinit>" : "<init>")) {
        for (VmSite site : method.bytecode().sites()) {
          if (site.opcode == (isStatic() ? Bytecode.PUTSTATIC : Bytecode.PUTFIELD)
              && site.memberName().equals(name())) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Has the compilers take it for a field that can change. Reflection sees no difference. */
  public void stopFolding() {
    holder.vm.lastFields = List.of();
    if (isFinal()) {
      Raw.UNSAFE.getAndBitwiseOrByte(
          null, status(), (byte) Unpublished.FIELD_FINAL_IS_WRITTEN_LATER);
    }
    if (isStable()) {
      // The stream may lie in the read-only part of a class-data archive.
      Detours.protect(flagsAt, 1, Native.READ | Native.WRITE);
      Raw.UNSAFE.putByte(flagsAt, (byte) ((flags & ~STABLE) + 1));
    }
  }

  /** Writes what a class file says, and its place. Neither changes with {@link #stopFolding}. */
  void write(Transcript out) {
    out.symbol(name).symbol(descriptor).number((long) offset << 32 | access);
  }

  @Override
  public String toString() {
    return holder.mirror().getName() + "." + name();
  }

  long status() {
    return Raw.word(holder.klass + Unpublished.CLASS_FIELD_STATUS) + BYTES + index;
  }

  private static @Nullable Object read(Object holder, long at, char kind, boolean settled) {
    if (kind == 'L' || kind == '[') {
      Object value = Raw.UNSAFE.getReferenceVolatile(holder, at);
      return value == null && settled ? NULL : value;
    }
    long bits =
        switch (kind) {
          case 'Z', 'B' -> Raw.UNSAFE.getByteVolatile(holder, at);
          case 'C' -> Raw.UNSAFE.getCharVolatile(holder, at);
          case 'S' -> Raw.UNSAFE.getShortVolatile(holder, at);
          case 'I', 'F' -> Raw.UNSAFE.getIntVolatile(holder, at);
          default -> Raw.UNSAFE.getLongVolatile(holder, at);
        };
    return bits != 0 || settled ? new Bits(bits) : null;
  }

  private static int bit(String flag) {
    return 1 << VmTables.constant("FieldInfo::FieldFlags::_ff_" + flag);
  }
}
