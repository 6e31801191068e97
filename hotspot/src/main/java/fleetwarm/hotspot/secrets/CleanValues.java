package fleetwarm.hotspot.secrets;

import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/**
 * What the JDK's fields hold in a clean JVM: one with no options, in which no service has run.
 * Nothing sees a service overwrite them, so a value counts as the JDK's only if it is listed here.
 * A row that is missing or outdated costs a load, and never shows a secret.
 */
public final class CleanValues {
  /**
   * Pairs of a field, in which * is a wildcard, and its values, separated by commas. A value is a
   * number, an array's length after a bracket, an object's class, or the name of an enum's
   * constant. The first pair that fits a field decides. {@code CleanValuesTest} holds the statics
   * against the JDK.
   */
  static final String[] TABLE =
      """
      *.$assertionsDisabled 1
      *.reflectionFactory jdk.internal.reflect.ReflectionFactory
      java.lang.Character$CharacterCache.cache [128
      java.lang.Long$LongCache.cache [256
      java.lang.Math.negativeZeroDoubleBits -9223372036854775808
      java.lang.Math.negativeZeroFloatBits -2147483648
      java.lang.String.COMPACT_STRINGS 1
      java.lang.StringConcatHelper$StringConcatBase.coder 0,1
      java.lang.StringUTF16.HI_BYTE_SHIFT 0
      java.lang.StringUTF16.LO_BYTE_SHIFT 8
      java.lang.foreign.ValueLayout.* jdk.internal.foreign.layout.ValueLayouts$Of*
      java.lang.invoke.*ViewVarHandle.be 0,1
      java.lang.invoke.DirectMethodHandle.crackable 0,1
      java.lang.invoke.LazyInitializingVarHandle.initialized 1
      java.lang.invoke.MethodHandleImpl.HANDLES [9
      java.lang.invoke.MethodHandleStatics.CUSTOMIZE_THRESHOLD 127
      java.lang.invoke.MethodHandleStatics.VAR_HANDLE_GUARDS 1
      java.lang.invoke.MethodHandleStatics.VAR_HANDLE_* 0
      java.lang.invoke.MethodType.NO_PTYPES [0
      java.lang.invoke.MethodType.objectOnlyTypes [20
      java.lang.invoke.SegmentVarHandle.BE 0
      java.lang.invoke.SegmentVarHandle.be 0,1
      java.lang.invoke.SegmentVarHandle.enclosing jdk.internal.foreign.layout.ValueLayouts$Of*
      java.lang.invoke.SegmentVarHandle.offset 0
      java.lang.invoke.VarForm.memberName_table [31
      java.lang.invoke.VarForm.methodType_*table [5
      java.lang.invoke.VarHandle$AccessDescriptor.mode 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,\
      16,17,18,19,20,21,22,23,24,25,26,27,28,29,30
      java.lang.invoke.VarHandle$AccessDescriptor.type 0,1,2,3,4
      java.lang.invoke.VarHandle$AccessMode.COUNT 31
      java.lang.invoke.VarHandle$AccessType.COUNT 5
      java.lang.invoke.VarHandle.exact 0,1
      java.lang.invoke.VarHandle.methodHandleTable [31
      java.lang.invoke.VarHandle.methodTypeTable [5
      java.lang.invoke.VarHandleByteArrayBase.BE 0
      java.nio.Bits.UNALIGNED 1
      java.nio.Buffer.IOOBE_FORMATTER jdk.internal.util.Preconditions$4
      java.nio.ByteOrder.NATIVE_ORDER java.nio.ByteOrder
      java.nio.Direct*Buffer*.UNALIGNED 1
      java.nio.charset.StandardCharsets.* sun.nio.cs.*
      java.util.ImmutableCollections.EMPTY java.lang.Object
      java.util.stream.StreamOpFlag.*MASK* 32,85,170,16777248,83886271,251658495
      java.util.stream.StreamOpFlag.INITIAL_OPS_VALUE 255
      java.util.stream.StreamOpFlag.IS_* 1,4,16,64,16777216,67108864
      java.util.stream.StreamOpFlag.NOT_* 2,8,32,128
      jdk.internal.foreign.HeapMemorySegmentImpl.MAX_ALIGN_BYTE_ARRAY 1
      jdk.internal.foreign.HeapMemorySegmentImpl.MAX_ALIGN_SHORT_ARRAY 2
      jdk.internal.foreign.HeapMemorySegmentImpl.MAX_ALIGN_INT_ARRAY 4
      jdk.internal.foreign.HeapMemorySegmentImpl.MAX_ALIGN_LONG_ARRAY 8
      jdk.internal.foreign.SegmentBulkOperations.NATIVE_THRESHOLD_FILL 32
      jdk.internal.foreign.SegmentBulkOperations.NATIVE_THRESHOLD_* 64
      jdk.internal.foreign.layout.AbstractLayout.byte* 1,2,4,8
      jdk.internal.foreign.layout.ValueLayouts$AbstractValueLayout.carrier java.lang.Class
      jdk.internal.foreign.layout.ValueLayouts$AbstractValueLayout.handle java.lang.invoke.*VarHandle
      jdk.internal.foreign.layout.ValueLayouts$AbstractValueLayout.order java.nio.ByteOrder
      jdk.internal.misc.Unsafe.ADDRESS_SIZE 8
      jdk.internal.misc.UnsafeConstants.BIG_ENDIAN 0
      jdk.internal.misc.UnsafeConstants.PAGE_SIZE 4096
      jdk.internal.misc.UnsafeConstants.UNALIGNED_ACCESS 1
      jdk.internal.reflect.ReflectionFactory.soleInstance jdk.internal.reflect.ReflectionFactory
      jdk.internal.util.ArraysSupport.BIG_ENDIAN 0
      jdk.internal.util.ArraysSupport.LOG2_ARRAY_BOOLEAN_INDEX_SCALE 0
      jdk.internal.util.ArraysSupport.LOG2_ARRAY_BYTE_INDEX_SCALE 0
      jdk.internal.util.ArraysSupport.LOG2_ARRAY_CHAR_INDEX_SCALE 1
      jdk.internal.util.ArraysSupport.LOG2_ARRAY_SHORT_INDEX_SCALE 1
      jdk.internal.util.ArraysSupport.LOG2_ARRAY_INT_INDEX_SCALE 2
      jdk.internal.util.ArraysSupport.LOG2_ARRAY_FLOAT_INDEX_SCALE 2
      jdk.internal.util.ArraysSupport.LOG2_* 3
      jdk.internal.util.DecimalDigits.DIGITS [128
      jdk.internal.util.HexDigits.DIGITS [256
      jdk.internal.util.Preconditions.*_FORMATTER jdk.internal.util.Preconditions$4
      jdk.internal.vm.ContinuationSupport.SUPPORTED 1
      sun.misc.Unsafe.MEMORY_ACCESS_OPTION WARN
      sun.misc.Unsafe.MEMORY_ACCESS_WARNED_BASE java.lang.Class
      """
          .replace('\n', ' ')
          .split(" ", 0);

  private CleanValues() {}

  /** The values that a field can have, or null if it is not listed. Name it {@code CLASS.FIELD}. */
  public static @Nullable String of(String field) {
    for (int i = 0; i < TABLE.length; i += 2) {
      if (Patterns.matches(TABLE[i], field)) {
        return TABLE[i + 1];
      }
    }
    return null;
  }

  /** Tells whether a number is among what {@link #of} gave. */
  public static boolean hasNumber(String values, long number) {
    return has(values, Long.toString(number));
  }

  /** The same for an object. */
  public static boolean hasObject(String values, Object object) {
    Class<?> type = object.getClass();
    return (object instanceof Enum<?> constant && has(values, constant.name()))
        || has(values, type.isArray() ? "[" + Array.getLength(object) : type.getName());
  }

  private static boolean has(String values, String actual) {
    for (String value : values.split(",", 0)) {
      if (Patterns.matches(value, actual)) {
        return true;
      }
    }
    return false;
  }
}
