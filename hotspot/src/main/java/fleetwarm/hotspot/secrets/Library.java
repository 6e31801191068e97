package fleetwarm.hotspot.secrets;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * The JDK's methods whose effect is known without reading them. They are native, use caches, or are
 * called too often to be analysed each time.
 */
final class Library {
  private static final String INVOKE = "java/lang/invoke/";

  private static final Set<String> TEXTS =
      descriptors(
          "java/lang/String java/lang/Boolean java/lang/Byte java/lang/Character java/lang/Short"
              + " java/lang/Integer java/lang/Long java/lang/Float java/lang/Double"
              + " java/math/BigInteger java/math/BigDecimal");

  private static final Set<String> SEALED =
      descriptors(
          "java/lang/Class java/lang/invoke/MethodType java/lang/invoke/MethodHandles$Lookup"
              + " java/lang/reflect/Field java/lang/reflect/Method java/lang/reflect/Constructor"
              + " java/nio/charset/Charset java/util/Locale java/util/regex/Pattern");

  /** As parameters, these mean that the callee may call {@code toString} or {@code hashCode}. */
  private static final Set<String> LOOSE = descriptors("java/lang/Object java/lang/CharSequence");

  private static final Set<String> HANDLES =
      descriptors(INVOKE + "MethodHandle " + INVOKE + "VarHandle");

  /** Of the methods of texts and of {@code Math}, those that read no setting and draw no number. */
  private static final Set<String> PURE =
      words(
          "<init> IEEEremainder abs absExact acos add addExact and andNot asin atan atan2"
              + " bitCount bitLength booleanValue byteValue cbrt ceil ceilDiv ceilMod charAt"
              + " charCount charValue clamp clearBit codePointAt codePointBefore codePointCount"
              + " compare compareTo compareToIgnoreCase compareUnsigned compress concat contains"
              + " contentEquals copySign copyValueOf cos decode decrementExact digit divide"
              + " divideUnsigned doubleToLongBits doubleToRawLongBits doubleValue endsWith equals"
              + " equalsIgnoreCase exp expand flipBit floatToIntBits floatToRawIntBits floatValue"
              + " floor floorDiv floorMod forDigit gcd getBytes getExponent getNumericValue"
              + " getType hashCode highSurrogate highestOneBit incrementExact indexOf"
              + " intBitsToFloat intValue intValueExact intern isBlank isDigit isEmpty isFinite"
              + " isInfinite isJavaIdentifierPart isJavaIdentifierStart isLetter isLetterOrDigit"
              + " isLowerCase isNaN isUpperCase isWhitespace join lastIndexOf length log log10"
              + " log1p longBitsToDouble longValue longValueExact lowSurrogate lowestOneBit"
              + " matches max min mod modInverse modPow movePointLeft movePointRight multiply"
              + " multiplyExact multiplyHigh negate negateExact nextAfter nextDown nextUp not"
              + " numberOfLeadingZeros numberOfTrailingZeros or parseBoolean parseByte parseDouble"
              + " parseFloat parseInt parseLong parseShort parseUnsignedInt parseUnsignedLong pow"
              + " precision remainder remainderUnsigned repeat replace replaceAll replaceFirst"
              + " reverse reverseBytes rint rotateLeft rotateRight round scalb scale"
              + " scaleByPowerOfTen setBit setScale shiftLeft shiftRight shortValue signum sin"
              + " split sqrt startsWith strip stripIndent stripLeading stripTrailing"
              + " stripTrailingZeros substring subtract subtractExact sum tan testBit toBigInteger"
              + " toBinaryString toByteArray toCharArray toChars toDegrees toHexString toIntExact"
              + " toLowerCase toOctalString toPlainString toRadians toString toUnsignedInt"
              + " toUnsignedLong toUnsignedString toUpperCase trim ulp unscaledValue valueOf xor");

  private static final String LAYOUT =
      "getUnsafe objectFieldOffset arrayBaseOffset arrayIndexScale addressSize pageSize";
  private static final String BUILDING =
      "<init> append insert reverse setLength length charAt toString";

  private static final Map<String, Set<String>> FUNCTIONS =
      Map.ofEntries(
          Map.entry("java/lang/StringBuilder", words(BUILDING)),
          Map.entry("java/lang/StringBuffer", words(BUILDING)),
          Map.entry(
              "java/lang/Class",
              words(
                  "forName getName getSimpleName getTypeName getCanonicalName getPackageName"
                      + " getPrimitiveClass getComponentType componentType arrayType getSuperclass"
                      + " isArray isPrimitive isInterface isAssignableFrom desiredAssertionStatus"
                      + " getField getDeclaredField getMethod getDeclaredMethod getConstructor"
                      + " getDeclaredConstructor descriptorString")),
          Map.entry(
              INVOKE + "MethodType",
              words(
                  "methodType genericMethodType changeReturnType changeParameterType"
                      + " appendParameterTypes insertParameterTypes dropParameterTypes")),
          Map.entry(INVOKE + "MethodHandles", words("lookup publicLookup privateLookupIn")),
          Map.entry(INVOKE + "MethodHandles$Lookup", words("in lookupClass")),
          Map.entry("java/nio/charset/Charset", words("forName name")),
          Map.entry("java/util/regex/Pattern", words("compile quote pattern")),
          Map.entry("java/util/Locale", words("of")),
          Map.entry("jdk/internal/misc/Unsafe", words(LAYOUT)));

  private Library() {}

  private static Set<String> words(String words) {
    return Set.of(words.split(" "));
  }

  private static Set<String> descriptors(String names) {
    return words("L" + names.replace(" ", "; L") + ";");
  }

  static boolean isText(String descriptor) {
    return TEXTS.contains(descriptor);
  }

  static boolean isLoose(String descriptor) {
    return LOOSE.contains(descriptor);
  }

  static boolean isUnsafe(String descriptor) {
    return descriptor.equals("Ljdk/internal/misc/Unsafe;");
  }

  /** Which object is passed as such a parameter does not show in a function's result. */
  static boolean isIndifferent(String descriptor) {
    return isUnsafe(descriptor) || descriptor.equals("Ljava/lang/ClassLoader;");
  }

  static boolean isBuilder(String name) {
    return name.equals("java/lang/StringBuilder") || name.equals("java/lang/StringBuffer");
  }

  /** The constructors of such a class are never followed. */
  static boolean isTextClass(String name) {
    return isText("L" + name + ";");
  }

  /**
   * Tells whether a method's result follows from its arguments, provided that they are texts,
   * sealed, or arrays of such. It writes to none of them, except to a string builder that it is
   * called on.
   */
  static boolean isFunction(String owner, String name, String descriptor) {
    Set<String> names = FUNCTIONS.get(owner);
    boolean isNamed =
        names != null
            ? names.contains(name)
            : owner.equals("java/lang/Math")
                || owner.equals("java/lang/StrictMath")
                || isTextClass(owner);
    if (!isNamed || (names == null && !isPureInText(owner, name, descriptor))) {
      return false;
    }
    for (Type parameter : Type.getArgumentTypes(descriptor)) {
      String type = elementOf(parameter);
      if (!isPlain(type) && !isLoose(type) && !isIndifferent(type)) {
        return false;
      }
    }
    String result = elementOf(Type.getReturnType(descriptor));
    return isPlain(result)
        || isUnsafe(result)
        || (isBuilder(owner) && result.equals("L" + owner + ";"));
  }

  private static boolean isPureInText(String owner, String name, String descriptor) {
    boolean takesArray = descriptor.lastIndexOf('[', descriptor.indexOf(')')) >= 0;
    if (!PURE.contains(name)
        || (takesArray && !List.of("<init>", "valueOf", "copyValueOf", "join").contains(name))) {
      return false;
    }
    if (!owner.equals("java/lang/String")) {
      return true;
    }
    boolean usesDefaultCharset =
        descriptor.contains("[B")
            && !descriptor.contains("Charset;")
            && !descriptor.contains("String;");
    return !usesDefaultCharset && !(name.endsWith("erCase") && descriptor.startsWith("()"));
  }

  private static boolean isPlain(String descriptor) {
    return descriptor.length() == 1 || isText(descriptor) || SEALED.contains(descriptor);
  }

  static String elementOf(Type type) {
    return (type.getSort() == Type.ARRAY ? type.getElementType() : type).getDescriptor();
  }

  /** Tells whether a method gives an immutable object that holds its arguments and nothing else. */
  static boolean makesHolder(String owner, String name, String descriptor) {
    boolean isNamed =
        switch (owner) {
          case "java/util/List", "java/util/Set", "java/util/Map" ->
              List.of("of", "ofEntries", "entry").contains(name);
          case "java/util/concurrent/atomic/AtomicIntegerFieldUpdater",
              "java/util/concurrent/atomic/AtomicLongFieldUpdater",
              "java/util/concurrent/atomic/AtomicReferenceFieldUpdater" ->
              name.equals("newUpdater");
          case INVOKE + "MethodHandles",
              INVOKE + "MethodHandles$Lookup",
              INVOKE + "MethodHandle",
              INVOKE + "VarHandle",
              "jdk/internal/invoke/MhUtil" ->
              HANDLES.contains(Type.getReturnType(descriptor).getDescriptor())
                  && isCombinator(owner, name);
          default -> false;
        };
    // A list of arguments would be copied, and not held.
    return isNamed
        && !descriptor.substring(0, descriptor.indexOf(')')).contains("Ljava/util/List;");
  }

  /** Calling a handle may give another handle too, and then any. */
  private static boolean isCombinator(String owner, String name) {
    if (owner.equals(INVOKE + "VarHandle")) {
      return name.startsWith("withInvoke") || name.equals("toMethodHandle");
    }
    return !owner.equals(INVOKE + "MethodHandle") || !name.startsWith("invoke");
  }
}
