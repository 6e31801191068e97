package fleetwarm.runtime.model;

import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one guest value takes, without what it refers to, as HotSpot lays objects out with
 * compressed references. A value is never smaller on the host than on the stock JVM.
 */
public final class Sizes {
  private static final int HEADER = 12;
  private static final int ARRAY_HEADER = 16;
  private static final int REFERENCE = 4;
  private static final int GUEST_OBJECT = 32;

  /** A string, a builder or a {@link GuestArray} without its array, and the box of a long. */
  private static final int WRAPPER = 24;

  private Sizes() {}

  /** Of a field or an element whose descriptor starts with this letter. */
  static int ofType(char letter) {
    return switch (letter) {
      case 'Z', 'B' -> 1;
      case 'C', 'S' -> 2;
      case 'J', 'D' -> 8;
      default -> 4;
    };
  }

  static long onStock(GuestObject object) {
    return aligned(HEADER + object.module.fieldBytes);
  }

  public static long onHost(GuestObject object) {
    int prims = object.prims.length;
    int refs = object.refs.length;
    return GUEST_OBJECT
        + (prims == 0 ? 0 : array(prims, Long.BYTES))
        + (refs == 0 ? 0 : array(refs, REFERENCE));
  }

  public static long arrayOnStock(GuestModule type, int length) {
    return array(length, ofType(type.name.charAt(1)));
  }

  public static long arrayOnHost(GuestModule type, int length) {
    return arrayOnStock(type, length) + (type.element == null ? 0 : WRAPPER);
  }

  /** Of a value of the host's own, which is alike on both. It may read all of a string. */
  static long ofHostValue(Object value) {
    if (value instanceof String text) {
      return WRAPPER + array(text.length(), isLatin1(text) ? 1 : 2);
    } else if (value instanceof StringBuilder text) {
      return WRAPPER + array(text.capacity(), 1);
    } else if (value instanceof GuestModule) {
      return 0;
    } else if (value.getClass().isArray()) {
      return array(Array.getLength(value), ofType(value.getClass().getName().charAt(1)));
    }
    return value instanceof Long || value instanceof Double ? WRAPPER : aligned(HEADER);
  }

  /** No less than what a native has allocated on the host for this result, and quick to find. */
  public static long ofResult(Object result) {
    return result instanceof String text ? atMost(text) : ofOtherResult(result);
  }

  private static long atMost(String text) {
    return WRAPPER + ARRAY_HEADER + Long.BYTES + 2L * text.length();
  }

  private static long ofOtherResult(Object result) {
    if (result instanceof Number) {
      return WRAPPER;
    } else if (result instanceof GuestArray array) {
      return arrayOnHost(array.module, array.elements.length) + ofLeadingStrings(array.elements);
    }
    return result instanceof GuestObject object ? onHost(object) : ofHostValue(result);
  }

  /** The only natives that make an array's elements too are those that split a string. */
  private static long ofLeadingStrings(@Nullable Object[] elements) {
    long bytes = 0;
    for (int i = 0; i < elements.length && elements[i] instanceof String text; i++) {
      bytes += atMost(text);
    }
    return bytes;
  }

  private static boolean isLatin1(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xFF) {
        return false;
      }
    }
    return true;
  }

  private static long array(int length, int elementBytes) {
    return aligned(ARRAY_HEADER + (long) length * elementBytes);
  }

  private static long aligned(long bytes) {
    return (bytes + 7) & -8;
  }

  /**
   * An estimate of what a module takes on the host beside its class file, once all of it has run.
   * The class of a site counts nothing, as optimized code may do without it.
   */
  public static long ofModule(GuestModule module) {
    return module.siteHost != null || module.pool == null
        ? 0
        : ofInitialized(module.pool.bytes.length) + 512L * module.routines.length;
  }

  /** The part of {@link #ofModule} that follows from the size of class files. */
  public static long ofInitialized(long classFileBytes) {
    return 4 * classFileBytes;
  }
}
