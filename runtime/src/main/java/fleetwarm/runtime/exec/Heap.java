package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.GuestArray;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Sizes;
import java.lang.reflect.Array;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Allocation, arrays and type checks, with the exceptions that the JVM specifies. Both tiers use
 * it.
 */
public final class Heap {
  private final Modules modules;
  private final Throwables throwables;
  private final Quota quota;

  Heap(Modules modules, Throwables throwables, Quota quota) {
    this.quota = quota;
    this.modules = modules;
    this.throwables = throwables;
  }

  /** Names the array type that a {@code NEWARRAY} operand stands for. */
  public static String primitiveArrayName(int operand) {
    return "[" + "ZCFDBSIJ".charAt(operand - T_BOOLEAN);
  }

  /** For optimized code. Returns null unless the object is known to fit. */
  @Nullable GuestObject tryObject(GuestModule type) {
    GuestObject object = new GuestObject(type);
    return quota.take(Sizes.onHost(object)) ? object : null;
  }

  /** For optimized code. Returns null unless the array is known to fit. */
  @Nullable Object tryArray(GuestModule type, int length) {
    Object array = newArray(type, length);
    return quota.take(0) ? array : null;
  }

  /** Like {@link #newArray}. */
  public GuestObject newObject(GuestModule type) {
    GuestObject object = new GuestObject(type);
    quota.spend(Sizes.onHost(object));
    return object;
  }

  /**
   * Counts the array, and leaves it to {@link Machine#admit}. Throws the host's {@link
   * OutOfMemoryError}; see {@link Machine#makeRoom}.
   */
  public Object newArray(GuestModule type, int length) {
    requireLength(length);
    long bytes = Sizes.arrayOnHost(type, length);
    if (bytes > quota.limit.stockBytes()) {
      requirePossible((double) Sizes.arrayOnStock(type, length));
    }
    quota.spend(bytes);
    return switch (type.name.charAt(1)) {
      case 'Z' -> new boolean[length];
      case 'B' -> new byte[length];
      case 'C' -> new char[length];
      case 'S' -> new short[length];
      case 'I' -> new int[length];
      case 'J' -> new long[length];
      case 'F' -> new float[length];
      case 'D' -> new double[length];
      default -> new GuestArray(type, new Object[length]);
    };
  }

  /** Makes nested arrays whose lengths stand from {@code from} up to {@code to}. */
  Object newArrays(GuestModule type, long[] lengths, int from, int to) {
    if (from + 1 < to) {
      requirePossible(stockBytes(type, lengths, from, to));
    }
    Object array = newArray(type, (int) lengths[from]);
    if (from + 1 < to) {
      @Nullable Object[] rows = ((GuestArray) array).elements;
      for (int i = 0; i < rows.length; i++) {
        rows[i] = newArrays(Objects.requireNonNull(type.element()), lengths, from + 1, to);
      }
    }
    return array;
  }

  /** A double, as the product of the lengths can overflow a long. */
  private double stockBytes(GuestModule type, long[] lengths, int from, int to) {
    int length = (int) lengths[from];
    requireLength(length);
    double row =
        from + 1 < to
            ? stockBytes(Objects.requireNonNull(type.element()), lengths, from + 1, to)
            : 0;
    return Sizes.arrayOnStock(type, length) + length * row;
  }

  private void requireLength(int length) {
    if (length < 0) {
      throw throwables.make("NegativeArraySizeException", Integer.toString(length));
    }
  }

  /** Spares the host an allocation that would not fit even an empty heap of the guest's. */
  private void requirePossible(double stockBytes) {
    if (stockBytes > quota.limit.stockBytes()) {
      throw throwables.outOfMemory();
    }
  }

  public int length(@Nullable Object array) {
    return lengthOf(NullOperand.check(array));
  }

  static int lengthOf(Object array) {
    return array instanceof GuestArray references
        ? references.elements.length
        : Array.getLength(array);
  }

  /** Returns the slots that the operands of an array load or store take. */
  static int operandSlots(int opcode) {
    return opcode < IASTORE ? 2 : opcode == LASTORE || opcode == DASTORE ? 4 : 3;
  }

  /** Loads from a primitive array, and leaves the checks to the host. */
  static long load(int opcode, Object array, int index) {
    return switch (opcode) {
      case IALOAD -> ((int[]) array)[index];
      case LALOAD -> ((long[]) array)[index];
      case FALOAD -> Arithmetic.bits(((float[]) array)[index]);
      case DALOAD -> Arithmetic.bits(((double[]) array)[index]);
      case CALOAD -> ((char[]) array)[index];
      case SALOAD -> ((short[]) array)[index];
      default -> array instanceof byte[] bytes ? bytes[index] : ((boolean[]) array)[index] ? 1 : 0;
    };
  }

  /** Stores into a primitive array, and leaves the checks to the host. */
  static void store(int opcode, Object array, int index, long value) {
    switch (opcode) {
      case IASTORE -> ((int[]) array)[index] = (int) value;
      case LASTORE -> ((long[]) array)[index] = value;
      case FASTORE -> ((float[]) array)[index] = Arithmetic.asFloat(value);
      case DASTORE -> ((double[]) array)[index] = Arithmetic.asDouble(value);
      case CASTORE -> ((char[]) array)[index] = (char) value;
      case SASTORE -> ((short[]) array)[index] = (short) value;
      default -> {
        if (array instanceof byte[] bytes) {
          bytes[index] = (byte) value;
        } else {
          ((boolean[]) array)[index] = (value & 1) != 0;
        }
      }
    }
  }

  public void storeRef(@Nullable Object array, int index, @Nullable Object value) {
    GuestArray references = (GuestArray) NullOperand.check(array);
    if (index < 0 || index >= references.elements.length) {
      throw badIndex(array, index);
    }
    if (value != null && !isInstance(value, Objects.requireNonNull(references.module.element()))) {
      throw throwables.make("ArrayStoreException", modules.typeOf(value).toString());
    }
    references.elements[index] = value;
  }

  public boolean isInstance(@Nullable Object value, GuestModule type) {
    return value != null && modules.typeOf(value).isSubtypeOf(type);
  }

  void checkCast(@Nullable Object value, GuestModule type) {
    if (value != null && !isInstance(value, type)) {
      throw badCast(value, type);
    }
  }

  private Thrown badCast(Object value, GuestModule type) {
    return throwables.make("ClassCastException", castMessage(modules.typeOf(value), type));
  }

  private static String castMessage(GuestModule from, GuestModule to) {
    String where =
        home(from).equals(home(to))
            ? from + " and " + to + " are in " + home(to)
            : from + " is in " + home(from) + "; " + to + " is in " + home(to);
    return "class " + from + " cannot be cast to class " + to + " (" + where + ")";
  }

  /** Where the stock JVM has a class. */
  private static String home(GuestModule type) {
    GuestModule element = type.element();
    if (element != null) {
      return home(element);
    }
    return type.isLibrary() || type.isArray()
        ? "module java.base of loader 'bootstrap'"
        : "unnamed module of loader 'app'";
  }

  Thrown badIndex(@Nullable Object array, int index) {
    return throwables.make(
        "ArrayIndexOutOfBoundsException",
        "Index " + index + " out of bounds for length " + length(array));
  }
}
