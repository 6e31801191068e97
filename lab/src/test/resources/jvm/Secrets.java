import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Each method uses a secret from the environment, by a way on which C2 would fold it into code.
 * Each way has a class of its own, so that hiding one field does nothing for the next.
 */
class Secrets {
  static long number() {
    return Long.parseLong(System.getenv("NUMBER"));
  }

  static String text() {
    return System.getenv("TEXT");
  }

  static class Open {
    static final long NUMBER = Long.parseLong(System.getenv("OPEN"));
  }

  static long open(int i) {
    return i ^ Open.NUMBER;
  }

  static class InStatic {
    static final long KEY = number();
  }

  public static long inStatic(int i) {
    return i ^ InStatic.KEY;
  }

  static class Divisor {
    static final int KEY = (int) (number() % 1000) + 3;
  }

  /** A division would leave only a multiplier. */
  public static int asDivisor(int i) {
    return i * 100_000 / Divisor.KEY;
  }

  record InRecord(long key) {
    static final InRecord ONE = new InRecord(number());
  }

  public static long inRecord(int i) {
    return i ^ InRecord.ONE.key();
  }

  static class InLambda {
    static final LongUnaryOperator MIX = mixer(number());

    static LongUnaryOperator mixer(long key) {
      return i -> i ^ key;
    }
  }

  public static long inLambda(int i) {
    return InLambda.MIX.applyAsLong(i);
  }

  static class InList {
    static final List<Long> KEYS = List.of(1L, number(), 2L);
  }

  public static long inList(int i) {
    return i ^ InList.KEYS.get(1);
  }

  static class InMap {
    static final Map<String, Long> KEYS = Map.of("key", number());
  }

  public static long inMap(int i) {
    return i ^ InMap.KEYS.get("key");
  }

  static class InHandle {
    static final MethodHandle MIX = MethodHandles.insertArguments(mixer(), 1, number());

    static MethodHandle mixer() {
      try {
        MethodType type = MethodType.methodType(long.class, long.class, long.class);
        return MethodHandles.lookup().findStatic(Long.class, "sum", type);
      } catch (ReflectiveOperationException e) {
        throw new AssertionError(e);
      }
    }
  }

  static long inHandle(int i) throws Throwable {
    return (long) InHandle.MIX.invokeExact((long) i);
  }

  /** What C2 makes of the two above once their statics are hidden. */
  static class InVariables {
    static MethodHandle mix = InHandle.MIX;
    static MemorySegment key = OffHeap.KEY;
    static ValueLayout.OfLong layout = ValueLayout.JAVA_LONG;
  }

  public static long inVariableHandle(int i) throws Throwable {
    return (long) InVariables.mix.invokeExact((long) i);
  }

  public static long inVariableSegment(int i) {
    return i ^ InVariables.key.get(InVariables.layout, 0);
  }

  static class InBox {
    static final Long KEY = number();
  }

  public static long inBox(int i) {
    return i ^ InBox.KEY;
  }

  static class InLength {
    static final byte[] KEY = new byte[(int) (number() % 1000)];
  }

  public static int inLength(int i) {
    return i + InLength.KEY.length;
  }

  static class InString {
    static final String KEY = text();
  }

  public static String inString(int i) {
    int sum = InString.KEY.hashCode() + InString.KEY.length() + InString.KEY.charAt(1);
    return new StringBuilder().append(InString.KEY).append((char) ('a' + (sum & 15))).toString();
  }

  static class ViaArray {
    static final long KEY;

    static {
      long[] parsed = new long[1];
      parsed[0] = number();
      KEY = parsed[0];
    }
  }

  public static long viaArray(int i) {
    return i ^ ViaArray.KEY;
  }

  static class ByBranch {
    static final int KEY;

    static {
      if (number() % 2 == 0) {
        KEY = 11;
      } else {
        KEY = 22;
      }
    }
  }

  public static int byBranch(int i) {
    return i * ByBranch.KEY;
  }

  enum Plan {
    CHEAP,
    DEAR
  }

  static class ChosenEnum {
    static final Plan PLAN = number() % 2 == 0 ? Plan.CHEAP : Plan.DEAR;
  }

  public static int chosenEnum(int i) {
    return i + ChosenEnum.PLAN.ordinal();
  }

  static class ChosenLiteral {
    static final String REGION = number() % 2 == 0 ? "north-region" : "south-region";
  }

  public static String chosenLiteral(int i) {
    return ChosenLiteral.REGION;
  }

  /** Its address is of this process alone. */
  static class OffHeap {
    static final MemorySegment KEY = Arena.global().allocateFrom(ValueLayout.JAVA_LONG, number());
    static final ValueLayout.OfLong LAYOUT = ValueLayout.JAVA_LONG.withName(text());
  }

  public static long inSegment(int i) {
    return i ^ OffHeap.KEY.get(ValueLayout.JAVA_LONG, 0);
  }

  static long offHeap(int i) {
    return i ^ OffHeap.KEY.get(OffHeap.LAYOUT, 0);
  }

  /**
   * The secrets are in the classes' instructions, and in a name. Code is not shared while a
   * generated class stands in its profile. Once the seeder has taken one out, the next call's first
   * two classes take its place, so those are lambdas.
   */
  static class Generated {
    static final LongUnaryOperator[] MIXERS = {
      i -> i + 1, i -> i * 3, generate("Mixer"), generate("Mixer_" + text())
    };
    static final LongUnaryOperator NAMED = MIXERS[3];
  }

  public static long inGeneratedClass(int i) {
    return Generated.MIXERS[i & 3].applyAsLong(i);
  }

  static long boundToGeneratedClass(int i) {
    return Generated.NAMED.applyAsLong(i);
  }

  static LongUnaryOperator generate(String name) {
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(name),
                type ->
                    type.withInterfaceSymbols(ClassDesc.of(LongUnaryOperator.class.getName()))
                        .withMethodBody(
                            "<init>",
                            ConstantDescs.MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(
                                        ConstantDescs.CD_Object, "<init>", ConstantDescs.MTD_void)
                                    .return_())
                        .withMethodBody(
                            "applyAsLong",
                            MethodTypeDesc.ofDescriptor("(J)J"),
                            ClassFile.ACC_PUBLIC,
                            code -> code.lload(1).loadConstant(number()).lxor().lreturn()));
    try {
      Class<?> mixer = MethodHandles.lookup().defineClass(bytes);
      return (LongUnaryOperator) mixer.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }
}
