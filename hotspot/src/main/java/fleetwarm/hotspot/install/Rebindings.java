package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * The {@link Tripwires} for a native method that has an intrinsic, and gets another function than
 * the JDK's. Code does not list the intrinsics that it holds, so each hook discards all of it.
 *
 * <p>Most such methods are bound at their first call, which an intrinsic never makes. So while
 * anybody else has a say in that, code waits until the interpreter has had the method bound.
 */
public final class Rebindings {
  /** A native method's function stands right behind it. */
  private static final long FUNCTION = VmTables.sizeOf("Method");

  private static final long IS_LISTENED_TO =
      Libjvm.symbol(Unexported.JVMTI_EXPORT_SHOULD_POST_NATIVE_METHOD_BIND);

  /** Set once an agent has begun to listen, or a library has changed such a method. */
  private static final long IS_CONTESTED = Raw.allocate(Long.BYTES);

  private Rebindings() {}

  /** Takes the function that discards the code with a reliance. */
  static void watch(Detours detours, long discard) {
    if (ForeignCode.isWatched()) {
      ForeignCode.setRegistrar(registrar(discard));
    }
    detours.redirect(Hook.UNBINDING, unbinder(discard));
    for (String hook : new String[] {Hook.CHOICE_OF_EVENTS, Hook.CHOICE_OF_CALLBACKS}) {
      detours.redirect(hook, chooser(Detours.callee(hook), discard));
    }
  }

  /** Tells whether a native method has a function that is not the JDK's. */
  public static boolean isForeign(VmMethod method) {
    long origin = Native.ownFunction("origin");
    long function = Raw.word(method.address + FUNCTION);
    long found = origin == 0 ? ForeignCode.HARMLESS : Native.call(origin, function, 0, 0);
    // The functions of UnsafeNatives lie in no library.
    return method.holder.mirror() == Raw.UNSAFE.getClass()
        ? found == ForeignCode.OF_A_LIBRARY
        : found != ForeignCode.HARMLESS;
  }

  /** Tells whether a native method has no function yet, and may get any. */
  public static boolean isUndecided(VmMethod method) {
    return (Raw.u1(IS_LISTENED_TO) != 0 || Raw.UNSAFE.getLongVolatile(null, IS_CONTESTED) != 0)
        && !method.holder.mirror().getName().startsWith("java.lang.invoke.") // Never bound.
        && (byte)
                Native.call(
                    Libjvm.symbol(Unexported.METHOD_HAS_NATIVE_FUNCTION), method.address, 0, 0)
            == 0;
  }

  /** A {@link ForeignCode#registrar}. An agent may swap the function that it is given. */
  private static long registrar(long discard) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word klass = p.argument(0);
    Word[] all = {klass, p.argument(1), p.argument(2), p.argument(3), p.argument(4)};
    Word isBound = p.call(ForeignCode.registrar(), all);
    p.jumpIfZero(p.low(isBound, 1), done);
    // Profilers bind it at each start and stop. The VM lists it, but no compiler replaces it.
    p.jumpIf(p.argument(1), Test.EQUAL, Word.of(VmSymbol.intern("park")), done);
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
    Label changed = p.label();
    p.jumpIfZero(p.argument(3), changed); // That unbinds it.
    Word origin = p.call(Native.ownFunction("origin"), p.load(method, FUNCTION));
    p.jumpIf(origin, Test.EQUAL, Word.of(ForeignCode.HARMLESS), done);
    p.mark(changed);
    contest(p, discard);
    p.mark(done);
    p.give(isBound);
    return p.finish();
  }

  /** Takes a method. */
  private static long unbinder(long discard) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word intrinsic = p.load(p.argument(0), "Method::_intrinsic_id", 2);
    p.call(Detours.callee(Hook.UNBINDING), p.argument(0));
    p.jumpIfZero(intrinsic, done);
    contest(p, discard);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** For one of the two calls with which an agent begins to listen. */
  private static long chooser(long original, long discard) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word listened = p.load(Word.of(IS_LISTENED_TO), 0, 1);
    Word error = p.call(original, p.argument(0), p.argument(1), p.argument(2), p.argument(3));
    p.jumpUnlessZero(p.or(listened, p.load(Word.of(IS_CONTESTED), 0)), done);
    p.jumpIfZero(p.load(Word.of(IS_LISTENED_TO), 0, 1), done);
    contest(p, discard);
    p.mark(done);
    p.give(error);
    return p.finish();
  }

  private static void contest(Procedure p, long discard) {
    p.store(Word.of(IS_CONTESTED), 0, Word.ONE);
    p.call(discard, Word.of(Reliances.ANY));
  }
}
