package fleetwarm.hotspot.install;

import fleetwarm.hotspot.claims.NoMappedFile;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * The {@link Tripwires} for native code that the service can call, and of which we do not know what
 * it does: a library's, a downcall's, or that of {@code FileChannel.map}. It may hand over memory
 * that can fault, or take the place of a method that has an intrinsic.
 *
 * <p>{@code heap.so} sees each binding of a native method, and keeps two flags and two hooks. Each
 * side writes its word before it reads the other's, so a check fails or a hook discards the code.
 */
public final class ForeignCode {
  // The places of those words.
  public static final int IS_ABSENT = 0;
  public static final int IS_ONLY_THE_JDKS = Long.BYTES;
  public static final int BEFORE_BINDING = 2 * Long.BYTES;
  public static final int REGISTRAR = 3 * Long.BYTES;
  public static final int WORDS = 4;

  // The origins of a function.
  public static final int HARMLESS = 0;
  public static final int MAPS_FILES = 1;
  public static final int OF_A_LIBRARY = 2;
  public static final int OTHER = 3;

  private ForeignCode() {}

  /** Takes the function that discards the code with a reliance. */
  static void watch(long discard) {
    long words = words();
    if (words == 0 || Raw.word(words + REGISTRAR) == 0) {
      return;
    }
    long withRawAccess = discardingRawAccesses(discard, words);
    Raw.UNSAFE.putLongVolatile(null, words + BEFORE_BINDING, withRawAccess);
    setRegistrar(discardingIfIntrinsic(discard));
    if (!isAbsent()) {
      VmProcedure now = new VmProcedure();
      now.code.call(withRawAccess);
      Native.run(now.finish(), null, null, 0, 0);
    }
  }

  public static boolean isAbsent() {
    return read(IS_ABSENT) != 0;
  }

  /** Whether the service has at most mapped files. */
  public static boolean isOnlyTheJdks() {
    return read(IS_ONLY_THE_JDKS) != 0;
  }

  /** What {@code RegisterNatives} calls with a class, a name, a descriptor, code and a thread. */
  static long registrar() {
    long function = read(REGISTRAR);
    if (function == 0) {
      throw new UnsupportedJvm("its jni_RegisterNatives is not built as expected");
    }
    return function;
  }

  static void setRegistrar(long function) {
    Raw.UNSAFE.putLongVolatile(null, words() + REGISTRAR, function);
  }

  /** For another hook, which takes it for absent in a JVM without {@code heap.so}. */
  static void jumpIfAbsent(Procedure p, Label target) {
    long words = words();
    p.jumpUnlessZero(words == 0 ? Word.ONE : p.load(Word.of(words), IS_ABSENT), target);
  }

  /**
   * Tells whether a native method has a library's function. That stands right behind it. The flags
   * would not tell, as an agent can swap the function after {@code heap.so} has seen it.
   */
  public static boolean isBehind(VmMethod method) {
    long origin = Native.ownFunction("origin");
    long function = Raw.word(method.address + VmTables.sizeOf("Method"));
    return origin != 0 && Native.call(origin, function, 0, 0) == OF_A_LIBRARY;
  }

  private static long discardingRawAccesses(long discard, long words) {
    Procedure p = new Procedure();
    p.call(discard, Word.of(NoMappedFile.MARK));
    p.call(RawAccessors.discarder(), Word.ZERO);
    // Only now, for the sake of a second thread that binds a method.
    p.store(Word.of(words), BEFORE_BINDING, Word.ZERO);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** A {@link #registrar}. Code does not list the intrinsics that it holds. */
  private static long discardingIfIntrinsic(long discard) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word klass = p.argument(0);
    Word[] all = {klass, p.argument(1), p.argument(2), p.argument(3), p.argument(4)};
    Word isBound = p.call(registrar(), all);
    // Profilers bind it at each start and stop. The VM lists it, but no compiler replaces it.
    p.jumpIf(p.argument(1), Test.EQUAL, Word.of(VmSymbol.intern("park")), done);
    Word origin = p.call(Native.ownFunction("origin"), p.argument(3));
    p.jumpIf(origin, Test.UNEQUAL, Word.of(OF_A_LIBRARY), done);
    Word method = p.variable(Word.ZERO);
    Label next = p.here();
    p.jumpIfZero(klass, done);
    Label inherited = p.label();
    p.jumpUnlessZero(
        p.and(p.load(klass, "Klass::_layout_helper", 4), Tripwires.ARRAY_LAYOUT), inherited);
    p.set(
        method, p.call(Unexported.INSTANCE_KLASS_FIND_METHOD, klass, p.argument(1), p.argument(2)));
    p.mark(inherited);
    p.set(klass, p.load(klass, "Klass::_super"));
    p.jumpIfZero(method, next);
    p.jumpIfZero(p.load(method, "Method::_intrinsic_id", 2), done);
    p.call(discard, Word.of(Reliances.ANY));
    p.mark(done);
    p.give(isBound);
    return p.finish();
  }

  private static long read(int place) {
    long words = words();
    return words == 0 ? 0 : Raw.UNSAFE.getLongVolatile(null, words + place);
  }

  /** Their address, or 0 in a JVM without {@code heap.so}. */
  private static long words() {
    return Native.callOwn("bindings");
  }
}
