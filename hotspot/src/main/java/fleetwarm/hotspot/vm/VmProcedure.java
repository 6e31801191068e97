package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;

/**
 * Assembles a procedure for {@link Native#run} that runs as the VM's own code does. Until it calls
 * something that blocks, no collection, class unloading or redefinition can happen.
 */
public final class VmProcedure {
  private static final long ENVIRONMENT = VmTables.offset("JavaThread::_jni_environment");
  private static final long STATE = VmTables.offset("JavaThread::_thread_state");
  private static final long POLL = VmTables.offset("Thread::_poll_data");
  private static final long SUSPEND = VmTables.offset("JavaThread::_suspend_flags");
  private static final long EXCEPTION = VmTables.offset("ThreadShadow::_pending_exception");
  private static final Word IN_VM = Word.of(VmTables.constant("_thread_in_vm"));
  private static final Word IN_NATIVE = Word.of(VmTables.constant("_thread_in_native"));
  private static final long SAFEPOINT = Libjvm.symbol(Unexported.SAFEPOINT_MECHANISM_PROCESS);
  private static final long SPECIAL =
      Libjvm.symbol(Unexported.JAVA_THREAD_HANDLE_SPECIAL_RUNTIME_EXIT_CONDITION);
  private static final long MARK_HANDLES = Libjvm.symbol(Unexported.HANDLE_MARK_INITIALIZE);
  private static final long FREE_HANDLES = Libjvm.symbol(Unexported.HANDLE_MARK_END);
  private static final long RESIZE_ARENA = Libjvm.symbol(Unexported.ARENA_SET_SIZE_IN_BYTES);
  private static final long FREE_CHUNKS = Libjvm.symbol(Unexported.CHUNK_NEXT_CHOP);
  private static final int[] ARENA_STATE = {
    Unpublished.ARENA_SIZE, Unpublished.ARENA_CHUNK, Unpublished.ARENA_TOP, Unpublished.ARENA_END
  };

  /** {@code JNIHandles::make_local}, of an object's address. */
  public static final long MAKE_HANDLE = Libjvm.symbol(Unexported.JNI_HANDLES_MAKE_LOCAL);

  public final Procedure code = new Procedure();
  public final Word thread = code.add(code.argument(0), -ENVIRONMENT);

  /** JNI handles, or 0 for null. */
  public final Word one = code.argument(3);

  public final Word other = code.argument(4);
  public final Word a = code.argument(5);
  public final Word b = code.argument(6);

  private final Word result = code.variable(Word.ZERO);
  private final Label exit = code.label();
  private final Word handleMark = code.buffer(Unpublished.HANDLE_MARK_BYTES);
  private final Word arena = code.load(thread, Unpublished.THREAD_RESOURCE_AREA);
  private final Word[] arenaBefore = new Word[ARENA_STATE.length];

  public VmProcedure() {
    enterVm(code, thread);
    code.call(MARK_HANDLES, handleMark, thread);
    for (int i = 0; i < arenaBefore.length; i++) {
      arenaBefore[i] = code.load(arena, ARENA_STATE[i]);
    }
  }

  /** From native state, after any safepoint that is under way. */
  public static void enterVm(Procedure code, Word thread) {
    enterVm(code, thread, /* maySuspend= */ true);
  }

  /** Without {@code maySuspend}, a suspension takes effect when the thread leaves the VM's call. */
  static void enterVm(Procedure code, Word thread, boolean maySuspend) {
    Label awake = code.label();
    Label ready = code.label();
    code.store(thread, STATE, IN_VM, 4);
    code.fence();
    code.jumpIfZero(code.and(code.load(thread, POLL), 1), awake);
    code.call(SAFEPOINT, thread, maySuspend ? Word.ONE : Word.ZERO, Word.ZERO);
    code.mark(awake);
    code.jumpIfZero(
        code.and(code.load(thread, SUSPEND, 4), Unpublished.THREAD_DEOPTIMIZES_OBJECTS), ready);
    code.call(SPECIAL, thread);
    code.mark(ready);
    code.store(thread, STATE, IN_VM, 4);
  }

  public static void leaveVm(Procedure code, Word thread) {
    code.store(thread, STATE, IN_NATIVE, 4);
  }

  /** A {@code methodHandle}, for a method that something else keeps from being freed. */
  public Word handleOf(Word method) {
    Word handle = code.buffer(2 * Long.BYTES);
    code.store(handle, 0, method);
    code.store(handle, Long.BYTES, thread);
    return handle;
  }

  /** Drops what a function of the VM has thrown. */
  public void clearException() {
    code.store(thread, EXCEPTION, Word.ZERO);
  }

  public void give(Word value) {
    code.set(result, value);
    code.jump(exit);
  }

  public void giveIfZero(Word condition, Word value) {
    Label otherwise = code.label();
    code.jumpUnlessZero(condition, otherwise);
    give(value);
    code.mark(otherwise);
  }

  /** Code that runs into the end gives 0. */
  public long finish() {
    Label oneChunk = code.label();
    code.mark(exit);
    code.jumpIfZero(code.load(arenaBefore[1], 0), oneChunk);
    code.call(RESIZE_ARENA, arena, arenaBefore[0]);
    code.call(FREE_CHUNKS, arenaBefore[1]);
    code.mark(oneChunk);
    for (int i = 1; i < arenaBefore.length; i++) {
      code.store(arena, ARENA_STATE[i], arenaBefore[i]);
    }
    code.call(FREE_HANDLES, handleMark);
    leaveVm(code, thread);
    code.give(result);
    return code.finish();
  }
}
