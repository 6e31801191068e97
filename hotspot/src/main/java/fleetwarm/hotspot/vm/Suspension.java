package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import org.jspecify.annotations.Nullable;

/** Stops a thread for good, as a debugger would. One in native code stops when it comes back. */
public final class Suspension {
  /** More than a {@code ThreadsListHandle} takes. */
  public static final int LIST_BYTES = Unpublished.HANDLE_OF_LIST_BYTES;

  /** {@code mov eax, [rsi + OFFSET]}, but for the offset. */
  private static final int LOAD_FIELD = 0x868B;

  /** Some tens of milliseconds. */
  private static final int MOST_SPINS = 10_000_000;

  /** In place of an index. */
  private static final int COUNT = -1;

  private static final long LIST = list();
  private static final long SUSPEND = suspend();

  private Suspension() {}

  /**
   * Returns whether it ran until this call. It spares the caller's own carrier, and the threads of
   * the VM and of native agents, but for that which calls the service's listeners. One in a
   * critical region of JNI would hold up collections, so it runs until it is caught outside, which
   * may take more calls. So does one that holds the given lock.
   */
  public static boolean suspend(Thread thread, Object lock) {
    return Native.run(SUSPEND, thread, lock, 0, 0) != 0;
  }

  /**
   * Call it once, before the first suspension. The thread that ends the JVM after main would wait
   * until no other holds a list of threads that has it, and a suspended one never lets go. That
   * wait only guards the freeing of its own record, which follows the last safepoint, from which no
   * thread of Java's comes back. So it is left out.
   */
  public static void keepExitFromWaiting() {
    new Detours().leaveOut(Hook.LAST_THREAD);
  }

  /** How many the VM lists. */
  public static int countThreads() {
    return (int) Native.run(LIST, null, null, COUNT, 0);
  }

  /** Gives null if that list has shrunk. Unlike a thread group's, it allocates nothing. */
  public static @Nullable Thread thread(int index) {
    return (Thread) Native.fetch(LIST, null, null, index, 0);
  }

  private static long list() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Word handle = p.buffer(LIST_BYTES);
    p.call(Libjvm.symbol(Unexported.THREADS_LIST_HANDLE_NEW), handle, vm.thread);
    Word list = p.load(handle, Unpublished.HANDLE_LIST);
    Word length = p.load(list, VmTables.offset("ThreadsList::_length"), Integer.BYTES);
    Word result = p.variable(length);
    p.jumpIf(vm.a, Test.EQUAL, Word.of(COUNT), done);
    p.set(result, Word.ZERO);
    p.jumpIf(vm.a, Test.NOT_BELOW, length, done);
    Word threads = p.load(list, VmTables.offset("ThreadsList::_threads"));
    Word thread = p.load(p.add(threads, p.shift(vm.a, 3)), 0);
    Word object = p.call(Libjvm.symbol(Unexported.JAVA_THREAD_THREAD_OBJ), thread);
    p.set(result, p.call(VmProcedure.MAKE_HANDLE, object));
    p.mark(done);
    p.call(Libjvm.symbol(Unexported.THREADS_LIST_HANDLE_END), handle);
    vm.give(result);
    return vm.finish();
  }

  private static Word kind(String table) {
    return Word.of(Libjvm.symbol(table) + 2 * Long.BYTES);
  }

  private static long suspend() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Word ran = p.variable(Word.ZERO);
    Word list = p.buffer(LIST_BYTES);
    Word found = p.buffer(Long.BYTES);
    p.call(Libjvm.symbol(Unexported.THREADS_LIST_HANDLE_NEW), list, vm.thread);
    Word lives =
        p.call(
            Libjvm.symbol(Unexported.THREADS_LIST_HANDLE_CV_INTERNAL_THREAD_TO_JAVA_THREAD),
            list,
            vm.one,
            found,
            Word.ZERO);
    p.jumpIfZero(p.low(lives, 1), done);
    Word target = p.load(found, 0);
    Label runsService = p.label();
    p.jumpIf(target, Test.EQUAL, vm.thread, done);
    Word kind = p.load(target, 0);
    p.jumpIf(kind, Test.EQUAL, kind(Unexported.NOTIFICATION_THREAD_VTABLE), runsService);
    p.jumpIf(kind, Test.UNEQUAL, kind(Unexported.JAVA_THREAD_VTABLE), done);
    p.mark(runsService);
    int regions = criticalRegions();
    Word spins = p.variable(Word.of(MOST_SPINS));
    Label again = p.here();
    p.set(
        ran,
        p.or(
            ran,
            p.low(p.call(Libjvm.symbol(Unexported.JAVA_THREAD_SUSPEND), target, Word.ZERO), 1)));
    Roots.refresh(p, target);
    Word holds =
        p.low(
            p.call(
                Libjvm.symbol(Unexported.OBJECT_SYNCHRONIZER_CURRENT_THREAD_HOLDS_LOCK),
                target,
                vm.other),
            1);
    p.jumpIfZero(p.or(holds, p.load(target, regions, 4)), done);
    p.call(Libjvm.symbol(Unexported.JAVA_THREAD_RESUME), target, Word.ZERO);
    p.set(ran, Word.ONE);
    p.jumpUnlessZero(holds, done);
    p.jumpIfZero(spins, done);

    Label look = p.label();
    VmProcedure.leaveVm(p, vm.thread);
    Label spin = p.here();
    p.set(spins, p.add(spins, -1));
    p.jumpIfZero(spins, look);
    p.jumpUnlessZero(p.load(target, regions, 4), spin);
    p.mark(look);
    VmProcedure.enterVm(p, vm.thread);
    p.jump(again);
    p.mark(done);
    p.call(Libjvm.symbol(Unexported.THREADS_LIST_HANDLE_END), list);
    vm.give(ran);
    return vm.finish();
  }

  /** Where a thread counts them. The serial collector's function starts by reading that. */
  private static int criticalRegions() {
    long pin = Libjvm.symbol(Unexported.SERIAL_HEAP_PIN_OBJECT);
    for (long at = pin; at < pin + 2 * Long.BYTES; at++) {
      if (Raw.u2(at) == LOAD_FIELD && Raw.i4(at + 2) < Unpublished.THREAD_BYTES) {
        return Raw.i4(at + 2);
      }
    }
    throw new UnsupportedJvm("its threads have another layout");
  }
}
