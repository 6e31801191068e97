package fleetwarm.hotspot.install;

import fleetwarm.hotspot.claims.NoMappedFile;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.AnyThread;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * The {@link Tripwires} for native code that may hand the service memory that can fault: that of
 * {@code FileChannel.map}, a downcall's, and a library's that maps a file or could do so unheard.
 *
 * <p>{@code heap.so} sees each binding of a native method and what libraries map, and keeps flags
 * and hooks. Each side writes its word before it reads the other's, so a check fails or a hook
 * discards the code.
 */
public final class ForeignCode {
  // The places of those words.
  public static final int IS_ABSENT = 0;
  public static final int IS_ONLY_THE_JDKS = Long.BYTES;
  public static final int BEFORE_BINDING = 2 * Long.BYTES;
  public static final int REGISTRAR = 3 * Long.BYTES;
  public static final int BEFORE_MAPPING = 4 * Long.BYTES;
  public static final int WORDS = 5;

  // The origins of a function.
  public static final int HARMLESS = 0;
  public static final int MAPS_FILES = 1;
  public static final int OF_A_LIBRARY = 2;
  public static final int OTHER = 3;

  private ForeignCode() {}

  /** Takes the function that discards the code with a reliance. */
  static void watch(long discard) {
    if (!isWatched()) {
      return;
    }
    long words = words();
    long withRawAccess = discardingRawAccesses(discard, words);
    VmProcedure fromOutside = new VmProcedure();
    fromOutside.code.call(withRawAccess);
    long procedure = fromOutside.finish();
    Raw.UNSAFE.putLongVolatile(null, words + BEFORE_MAPPING, AnyThread.functionFor(procedure));
    Raw.UNSAFE.putLongVolatile(null, words + BEFORE_BINDING, withRawAccess);
    if (!isAbsent()) {
      Native.run(procedure, null, null, 0, 0);
    }
  }

  static boolean isWatched() {
    return read(REGISTRAR) != 0;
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

  private static long discardingRawAccesses(long discard, long words) {
    Procedure p = new Procedure();
    p.call(discard, Word.of(NoMappedFile.MARK));
    p.call(RawAccessors.discarder(), Word.ZERO);
    // Only now, for the sake of a second thread that binds a method.
    p.store(Word.of(words), BEFORE_BINDING, Word.ZERO);
    p.give(Word.ZERO);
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
