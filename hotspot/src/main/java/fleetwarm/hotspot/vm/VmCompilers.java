package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** Asks the JVM's own compilers for code. */
public final class VmCompilers {
  /** Where the VM has the addresses of C1 and C2. */
  private static final long COMPILERS = Libjvm.symbol(Unexported.COMPILE_BROKER_COMPILERS);

  /** {@code CompileBroker::compile_method(method, bci, level, count, reason, thread)}. */
  private static final long REQUEST = Libjvm.symbol(Unexported.COMPILE_BROKER_COMPILE_METHOD);

  /** The argument that follows the reason in such a request. */
  public static final int AFTER_REASON = Make.REQUESTS_NAME_HOT_METHOD ? 6 : 5;

  private static final long C2_QUEUE = Libjvm.symbol(Unexported.COMPILE_BROKER_C2_COMPILE_QUEUE);
  private static final int FIRST_OF_C2 = 4;
  private static final long COMPILE = compileProcedure();

  private VmCompilers() {}

  /** How long all compiles so far have taken, by the wall clock. */
  public static long timeNs() {
    return Native.call(Libjvm.symbol(Unexported.COMPILE_BROKER_TOTAL_COMPILATION_TICKS), 0, 0, 0);
  }

  /**
   * Queues a method for one of HotSpot's levels, however cold it is, unless that level's compiler
   * is turned off. Its class must be linked.
   */
  public static void compile(VmMethod method, int level) {
    if (hasCompilerFor(level)) {
      Native.run(COMPILE, null, null, method.address, level);
    }
  }

  /** How many methods wait for C2. */
  public static int backlog() {
    long queue = Raw.word(C2_QUEUE);
    return queue == 0 ? 0 : Raw.i4(queue + Unpublished.QUEUE_SIZE);
  }

  public static boolean hasCompilerFor(int level) {
    return Raw.word(COMPILERS + (level < FIRST_OF_C2 ? 0 : Long.BYTES)) != 0;
  }

  /** Has a procedure that runs in the VM do what {@link #compile} does, for a handle. */
  public static void request(Procedure p, Word method, Word level, Word thread) {
    Word reason = Word.of(Unpublished.REASON_FOR_GOOD);
    if (Make.REQUESTS_NAME_HOT_METHOD) {
      p.call(REQUEST, method, Word.of(-1), level, method, Word.ZERO, reason, thread);
    } else {
      p.call(REQUEST, method, Word.of(-1), level, Word.ZERO, reason, thread);
    }
  }

  private static long compileProcedure() {
    VmProcedure vm = new VmProcedure();
    request(vm.code, vm.handleOf(vm.a), vm.b, vm.thread);
    vm.clearException();
    return vm.finish();
  }

  /** For a hook in a compiler's thread: the method that it is compiling. */
  public static Word methodAtHand(Procedure p) {
    Word thread = p.call(Libjvm.symbol(Unexported.THREAD_LOCAL_STORAGE_THREAD));
    Word task = p.load(p.load(thread, Unpublished.COMPILER_THREAD_ENV), Unpublished.ENV_TASK);
    return p.load(task, VmTables.offset("CompileTask::_method"));
  }
}
