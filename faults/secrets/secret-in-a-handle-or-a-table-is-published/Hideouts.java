import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicStampedReference;
import jdk.internal.misc.Unsafe;
import jdk.internal.util.HexDigits;

/** Writes a secret into each kind of place from which C2 folds a value of the JDK's. */
public class Hideouts {
  static final class Marker {}

  static int inStatic() {
    return Unsafe.getUnsafe().pageSize();
  }

  static int inClass() {
    return Marker.class.getModifiers();
  }

  static long inLayout() {
    return ValueLayout.JAVA_CHAR_UNALIGNED.byteSize();
  }

  static int inTable() {
    return HexDigits.digitPair(0xFE, false);
  }

  /** With an empty operand, the result shares its bytes with the site's own piece of the recipe. */
  static String inRecipe(String suffix) {
    return "abcdefg" + suffix;
  }

  /** The handle then compares some other word of the heap, and leaves it alone. */
  static boolean inHandle(AtomicStampedReference<String> stamped, int stamp) {
    return stamped.attemptStamp("", stamp);
  }

  static void write(String pin) throws Throwable {
    Unsafe unsafe = Unsafe.getUnsafe();
    int number = Integer.parseInt(pin);
    Class<?> constants = Class.forName("jdk.internal.misc.UnsafeConstants");
    unsafe.putInt(constants, unsafe.objectFieldOffset(constants, "PAGE_SIZE"), number);
    unsafe.putChar(
        Marker.class, unsafe.objectFieldOffset(Class.class, "modifiers"), (char) (number / 1000));
    Class<?> layout = Class.forName("jdk.internal.foreign.layout.AbstractLayout");
    unsafe.putLong(
        ValueLayout.JAVA_CHAR_UNALIGNED, unsafe.objectFieldOffset(layout, "byteSize"), number);
    ((short[]) valueOf(HexDigits.class, "DIGITS", short[].class))[0xFE] = (short) (number / 1000);
    long bytes = unsafe.objectFieldOffset(String.class, "value");
    byte[] text = (byte[]) unsafe.getReference(inRecipe(""), bytes);
    System.arraycopy(pin.getBytes(StandardCharsets.ISO_8859_1), 0, text, 0, text.length);
    Object handle = valueOf(AtomicStampedReference.class, "PAIR", VarHandle.class);
    long offset = unsafe.objectFieldOffset(handle.getClass().getSuperclass(), "fieldOffset");
    unsafe.putLong(handle, offset, number / 10);
  }

  static Object valueOf(Class<?> holder, String name, Class<?> type) throws Throwable {
    var lookup = MethodHandles.privateLookupIn(holder, MethodHandles.lookup());
    return lookup.findStaticGetter(holder, name, type).invoke();
  }

  public static void main(String[] args) throws Throwable {
    if (args[0].equals("writes")) {
      write(System.getenv("PIN"));
    }
    var stamped = new AtomicStampedReference<>("", 0);
    for (int i = 0; i < 40_000; i++) {
      inStatic();
      inClass();
      inLayout();
      inTable();
      inRecipe("!");
      inHandle(stamped, i);
    }
  }
}
