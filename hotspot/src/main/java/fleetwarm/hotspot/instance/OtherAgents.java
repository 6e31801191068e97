package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmClass;
import jdk.internal.loader.BuiltinClassLoader;

/**
 * Has the JVM take none of the service's classes from its AOT cache while anybody transforms
 * classes, since {@code findLoadedClass} would load one where no transformer sees it. Nor does it
 * take a lambda's class once anybody has redefined a class, which may have been the JDK's maker of
 * lambdas. No option announces an agent that attaches later, so the JVM is asked each time.
 */
final class OtherAgents {
  /** Above this frame are {@code findLoadedClass} and its native method. */
  private static final int ASKING_FRAME = 2;

  private OtherAgents() {}

  /** Call it before main. */
  static void keepFromTheCache() {
    Detours detours = new Detours();
    detours.redirect(Hook.CACHED_JDK_CLASS, unlessTraced(Hook.CACHED_JDK_CLASS));
    long loadClass = onlyForTheLoader(unlessTraced(Hook.CACHED_CLASS));
    detours.redirect(
        Hook.CACHED_CLASS,
        unlessSet(Unexported.JVMTI_EXPORT_SHOULD_POST_CLASS_FILE_LOAD_HOOK, 1, loadClass));
    long loadLambda = Detours.callee(Hook.CACHED_LAMBDA);
    long guarded =
        unlessSet(
            Unexported.JVMTI_EXPORT_SHOULD_POST_CLASS_FILE_LOAD_HOOK,
            1,
            unlessSet(Unexported.JVMTI_EXPORT_REDEFINITION_COUNT, Long.BYTES, loadLambda));
    detours.redirect(Hook.CACHED_LAMBDA, guarded);
  }

  /** Whoever else calls {@code findLoadedClass} may be about to define that class itself. */
  private static long onlyForTheLoader(long loadClass) {
    Procedure p = new Procedure();
    Label none = p.label();
    long classOfFrame = Libjvm.symbol(Unexported.JAVA_THREAD_SECURITY_GET_CALLER_CLASS);
    Word thread = p.argument(2);
    Word asker = p.call(classOfFrame, thread, Word.of(ASKING_FRAME));
    p.jumpIf(asker, Test.UNEQUAL, Word.of(VmClass.addressOf(BuiltinClassLoader.class)), none);
    p.passTo(loadClass);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** The flight recorder times and traces methods only of a class that the JVM parses. */
  private static long unlessTraced(String hook) {
    return unlessSet(Unexported.JFR_FILTER, Long.BYTES, Detours.callee(hook));
  }

  /** A function that gives null while a static of the JVM's is not 0, and else is another. */
  private static long unlessSet(String variable, int bytes, long function) {
    Procedure p = new Procedure();
    Label none = p.label();
    p.jumpUnlessZero(p.load(Word.of(Libjvm.symbol(variable)), 0, bytes), none);
    p.passTo(function);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }
}
