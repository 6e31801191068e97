package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.ToolInterface;
import fleetwarm.hotspot.machine.VmTables;

/** Lets a hook in native code run a {@link VmProcedure}, whichever thread it is on. */
public final class AnyThread {
  private static final Word JAVA_VM = Word.of(Libjvm.symbol(Unexported.MAIN_VM));
  private static final Word HAS_EXITED = Word.of(Libjvm.symbol(Unexported.VM_EXIT_VM_EXITED));

  // The places of the functions of a JavaVM.
  private static final int DETACH = 5;
  private static final int ATTACH_AS_DAEMON = 7;

  private static final int JNI_1_2 = 0x10002;

  /** The waiting thread may hold a lock of the C library's that the other one needs. */
  private static final int LONGEST_WAIT_S = 10;

  private static final int LONGEST_PROBE_S = 1;

  private AnyThread() {}

  /**
   * Assembles a C function that runs the procedure. A thread that cannot enter the VM starts
   * another for that, and waits for it. So does one that may hold a lock of the C library's loader,
   * for which a thread in the VM could be waiting. One in a critical downcall cannot wait, and nor
   * can the VM's own in a collection, as the other thread would in turn wait for it. Once the VM
   * has stopped for its exit, it does nothing.
   */
  public static long functionFor(long procedure) {
    long delegate = attachAndRun(procedure);
    Procedure p = new Procedure();
    Label withoutJava = p.label();
    Label critical = p.label();
    Label hasLock = p.label();
    Label delegates = p.label();
    Label abandon = p.label();
    Label inPlace = p.label();
    Label done = p.label();
    p.jumpUnlessZero(p.load(HAS_EXITED, 0, 1), done);
    Word other = p.buffer(Long.BYTES);
    Word environment = ToolInterface.jniOf(p, JAVA_VM, withoutJava);
    Word thread = p.add(environment, -VmTables.offset("JavaThread::_jni_environment"));
    Word state = p.load(thread, "JavaThread::_thread_state", 4);
    p.jumpIf(state, Test.UNEQUAL, Word.of(VmTables.constant("_thread_in_native")), critical);
    start(p, loaderProbe(), other, inPlace);
    joinWithin(p, other, LONGEST_PROBE_S, hasLock);
    p.mark(inPlace);
    p.give(p.call(procedure, environment));
    p.mark(hasLock);
    detach(p, other);
    p.jump(delegates);

    p.mark(critical);
    start(p, delegate, other, done);
    p.jump(abandon);

    p.mark(withoutJava);
    p.jumpUnlessZero(p.call(Unexported.THREAD_LOCAL_STORAGE_THREAD), critical);
    p.mark(delegates);
    start(p, delegate, other, done);
    joinWithin(p, other, LONGEST_WAIT_S, abandon);
    p.jump(done);
    p.mark(abandon);
    detach(p, other);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** A thread's function that takes each of the loader's two locks. */
  private static long loaderProbe() {
    Procedure stop = new Procedure();
    stop.give(Word.ONE);
    Procedure p = new Procedure();
    p.call(Native.function("dladdr"), JAVA_VM, p.buffer(4 * Long.BYTES));
    p.call(Native.function("dl_iterate_phdr"), Word.of(stop.finish()), Word.ZERO);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static void joinWithin(Procedure p, Word thread, int seconds, Label late) {
    Word deadline = p.buffer(2 * Long.BYTES);
    p.call(Native.function("clock_gettime"), Word.ZERO, deadline);
    p.store(deadline, 0, p.add(p.load(deadline, 0), seconds));
    long join = Native.function("pthread_timedjoin_np");
    p.jumpUnlessZero(p.low(p.call(join, p.load(thread, 0), Word.ZERO, deadline), 4), late);
  }

  private static void detach(Procedure p, Word thread) {
    p.call(Native.function("pthread_detach"), p.load(thread, 0));
  }

  private static void start(Procedure p, long function, Word thread, Label failed) {
    long create = Native.function("pthread_create");
    Word error = p.call(create, thread, Word.ZERO, Word.of(function), Word.ZERO);
    p.jumpUnlessZero(p.low(error, 4), failed);
  }

  /** A thread without a name would take a number from those of the service. */
  private static long attachAndRun(long procedure) {
    Procedure p = new Procedure();
    Label failed = p.label();
    Word versionNameAndGroup = p.buffer(3 * Long.BYTES);
    p.store(versionNameAndGroup, 0, Word.of(JNI_1_2));
    p.store(versionNameAndGroup, Long.BYTES, Word.of(Raw.allocate("fleetwarm-discard")));
    p.store(versionNameAndGroup, 2 * Long.BYTES, Word.ZERO);
    Word environment = p.buffer(Long.BYTES);
    Word error = ToolInterface.call(p, JAVA_VM, ATTACH_AS_DAEMON, environment, versionNameAndGroup);
    p.jumpUnlessZero(p.low(error, 4), failed);
    p.call(procedure, p.load(environment, 0));
    ToolInterface.call(p, JAVA_VM, DETACH);
    p.mark(failed);
    p.give(Word.ZERO);
    return p.finish();
  }
}
