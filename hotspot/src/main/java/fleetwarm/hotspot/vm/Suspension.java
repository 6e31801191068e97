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
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import org.jspecify.annotations.Nullable;

/**
 * Stops the service's threads for good, as a debugger would, but all in one operation of the VM, as
 * plain java's exit does. One in native code stops when it comes back. It spares the threads of the
 * VM and of native agents, but for that which calls the service's listeners.
 *
 * <p>A thread in a critical region of JNI would hold up collections. It runs on, and stops itself
 * as it leaves the region.
 */
public final class Suspension {
  /** More than a {@code ThreadsListHandle} takes. */
  public static final int LIST_BYTES = Unpublished.HANDLE_OF_LIST_BYTES;

  /** What {@link #look} finds: a thread of the service's ran until now, or still runs. */
  public static final int RAN = 1;

  /** A thread of ours waits for a monitor. */
  public static final int BLOCKED = 2;

  /** {@code mov eax, [rsi + OFFSET]}, but for the offset. */
  private static final int LOAD_FIELD = 0x868B;

  /** JVMTI's state of a thread that is alive, and blocked on entering a monitor. */
  private static final int AT_MONITOR = 0x401;

  /** A closure has its table, its name, and then a word with its argument and result. */
  private static final int CLOSURE_FIELDS = 2 * Long.BYTES;

  /** The thread that looks, which is 0 until the first look. */
  private final Word looker = Word.of(Raw.allocate(Long.BYTES));

  private final Word findings = Word.of(Raw.allocate(Long.BYTES));
  private final int regions = criticalRegions();
  private final long isOwn;
  private final long isServices;
  private final long look;

  /**
   * Does all that is slow, and stops no thread yet. Make only one.
   *
   * @param spared a thread that never ends, or null
   */
  public Suspension(ThreadGroup own, @Nullable Thread spared) {
    isOwn = ThreadGroups.isIn(own);
    isServices = isServices(spared == null ? 0 : VmThread.of(spared));
    look = looking();
    stopAtEndOfRegions();
    // The thread that ends the JVM after main would wait until no other holds a list of threads
    // that has it, and a suspended one never lets go. That wait only guards the freeing of its own
    // record, which follows the last safepoint, from which no thread of Java's comes back.
    new Detours().leaveOut(Hook.LAST_THREAD);
  }

  /**
   * Suspends those that still run, and gives {@link #RAN} and {@link #BLOCKED}. It spares the
   * caller's own carrier, and lets the holder of this lock go until the next look. It allocates
   * nothing.
   */
  public int look(Object lock) {
    return (int) Native.run(look, null, lock, 0, 0);
  }

  /** Assembles a function that tells whether a thread is to be stopped. */
  private long isServices(long spared) {
    Procedure p = new Procedure();
    Label no = p.label();
    Label runsService = p.label();
    Word thread = p.argument(0);
    p.jumpIf(thread, Test.EQUAL, p.load(looker, 0), no);
    p.jumpIf(thread, Test.EQUAL, Word.of(spared), no);
    Word kind = p.load(thread, 0);
    p.jumpIf(kind, Test.EQUAL, kind(Unexported.NOTIFICATION_THREAD_VTABLE), runsService);
    p.jumpIf(kind, Test.UNEQUAL, kind(Unexported.JAVA_THREAD_VTABLE), no);
    p.mark(runsService);
    p.jumpIfZero(objectOf(p, thread), no); // It is attaching.
    p.jumpUnlessZero(p.call(isOwn, thread), no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  private long looking() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    p.store(looker, 0, vm.thread);
    p.store(findings, 0, Word.ZERO);
    Word handle = p.buffer(LIST_BYTES);
    p.call(Unexported.THREADS_LIST_HANDLE_NEW, handle, vm.thread);
    p.call(Unexported.HANDSHAKE_EXECUTE_FOR_ALL, Word.of(closure(stopping())));
    releaseHolders(p, p.load(handle, Unpublished.HANDLE_LIST), vm.other);
    p.call(Unexported.THREADS_LIST_HANDLE_END, handle);
    vm.give(p.load(findings, 0));
    return vm.finish();
  }

  /** One like the VM's own for a suspension, with another function for each thread. */
  private static long closure(long forThread) {
    String vms = Unexported.SUSPEND_THREAD_HANDSHAKE_VTABLE;
    long bytes = Symbols.find(vms).size() - (Libjvm.kind(vms) - Libjvm.symbol(vms));
    long table = Raw.allocate(bytes);
    Raw.UNSAFE.copyMemory(Libjvm.kind(vms), table, bytes);
    long slot = Detours.slotOf(vms, Unexported.SUSPEND_THREAD_HANDSHAKE_DO_THREAD);
    Raw.UNSAFE.putLong(table + slot, forThread);
    long closure = Raw.allocate(CLOSURE_FIELDS);
    Raw.UNSAFE.putLong(closure, table);
    Raw.UNSAFE.putLong(closure + Long.BYTES, Raw.allocate("Standstill"));
    return closure;
  }

  /** The VM calls it for each thread while that waits, for several at once. */
  private long stopping() {
    Procedure p = new Procedure();
    Label notServices = p.label();
    Label done = p.label();
    Word thread = p.argument(1);
    p.jumpIfZero(p.call(isServices, thread), notServices);
    p.jumpUnlessZero(p.load(thread, regions, Integer.BYTES), done);
    Word closure = p.buffer(CLOSURE_FIELDS + Long.BYTES);
    p.store(closure, CLOSURE_FIELDS, Word.ZERO);
    p.call(Unexported.SUSPEND_THREAD_HANDSHAKE_DO_THREAD, closure, thread);
    p.jumpIfZero(p.load(closure, CLOSURE_FIELDS), done);
    p.setBits(findings, 0, RAN, true);
    p.jump(done);

    p.mark(notServices);
    p.jumpIfZero(p.call(isOwn, thread), done);
    Word state = p.call(Unexported.THREAD_GET_THREAD_STATUS, objectOf(p, thread));
    p.jumpIf(p.low(state, Integer.BYTES), Test.UNEQUAL, Word.of(AT_MONITOR), done);
    p.setBits(findings, 0, BLOCKED, true);
    // This only has it try again. The monitor's next turn may have gone to a virtual thread, which
    // will never take it and wake the rest.
    p.call(Unexported.JAVA_THREAD_INTERRUPT, thread);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** Resumes each that holds the lock, or has entered a critical region on its way to the stop. */
  private void releaseHolders(Procedure p, Word list, Word lock) {
    Label done = p.label();
    Word at = p.load(list, "ThreadsList::_threads");
    Word length = p.load(list, "ThreadsList::_length", Integer.BYTES);
    Word end = p.add(at, p.shift(length, 3));
    Label next = p.here();
    p.jumpIf(at, Test.EQUAL, end, done);
    Word thread = p.load(at, 0);
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIfZero(p.call(isServices, thread), next);
    Roots.refresh(p, thread);
    long holds = Libjvm.symbol(Unexported.OBJECT_SYNCHRONIZER_CURRENT_THREAD_HOLDS_LOCK);
    Word isCritical = p.load(thread, regions, Integer.BYTES);
    p.jumpIfZero(p.or(p.low(p.call(holds, thread, lock), 1), isCritical), next);
    Word wasSuspended = p.call(Unexported.JAVA_THREAD_RESUME, thread, Word.ZERO);
    p.jumpIfZero(p.low(wasSuspended, 1), next);
    p.setBits(findings, 0, RAN, true);
    p.jump(next);
    p.mark(done);
  }

  private void stopAtEndOfRegions() {
    long slot = Detours.slotOfHeap(Unexported.G1_COLLECTED_HEAP_UNPIN_OBJECT);
    Procedure p = new Procedure();
    Label done = p.label();
    Word thread = p.argument(1);
    p.call(Raw.word(slot), p.argument(0), thread, p.argument(2));
    p.jumpIfZero(p.load(looker, 0), done);
    p.jumpUnlessZero(p.load(thread, regions, Integer.BYTES), done);
    p.jumpIfZero(p.call(isServices, thread), done);
    p.call(Unexported.JAVA_THREAD_SUSPEND, thread, Word.ZERO);
    p.mark(done);
    p.give(Word.ZERO);
    Detours.override(slot, p.finish());
  }

  private static Word objectOf(Procedure p, Word thread) {
    return p.call(Unexported.JAVA_THREAD_THREAD_OBJ, thread);
  }

  private static Word kind(String table) {
    return Word.of(Libjvm.kind(table));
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
