package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.wire.ProcFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the service's threads. It calls no method that one of them could override. */
final class ServiceThreads {
  private static final long HOLDER = Raw.UNSAFE.objectFieldOffset(Thread.class, "holder");
  private static final long STATUS =
      Raw.UNSAFE.objectFieldOffset(Jdk.type("java.lang.Thread$FieldHolder"), "threadStatus");

  private static final long TASK =
      Raw.UNSAFE.objectFieldOffset(Jdk.type("java.lang.Thread$FieldHolder"), "task");

  /** JVMTI's bit for a thread that sleeps, waits or is parked. */
  private static final int WAITING = 0x80;

  /** In jmm.h. */
  private static final int THREAD_TOTAL_COUNT = 3;

  private static final long CPU_TIME = cpuTime();
  private static final long STARTED_COUNT = startedCount();

  private final ProcFiles files = new ProcFiles();
  private Map<Long, KernelThread> known = Map.of();
  private long started;
  private boolean passedInput;

  /** Call it on one of our threads, whose group lies right below the root. */
  List<Traffic.Reading> read(boolean socketsHadInput) {
    ThreadGroup own = Thread.currentThread().getThreadGroup();
    ThreadGroup root = own.getParent();
    Thread[] threads = new Thread[2 * root.activeCount()];
    List<Traffic.Reading> readings = new ArrayList<>();
    Map<Long, KernelThread> living = new HashMap<>();
    passedInput = false;
    for (int i = root.enumerate(threads) - 1; i >= 0; i--) {
      Thread thread = threads[i];
      long cpuNs =
          thread.getThreadGroup() == own
              ? -1
              : Native.run(CPU_TIME, null, null, thread.threadId(), 0);
      if (cpuNs >= 0) {
        KernelThread task = known.get(thread.threadId());
        task = task == null ? new KernelThread(thread, files) : task;
        living.put(thread.threadId(), task);
        Traffic.Reading reading = read(thread, task, task.hasRead(cpuNs, socketsHadInput), cpuNs);
        passedInput |= reading.hasRead() || task.hasWokenLoop();
        readings.add(reading);
      }
    }
    known = living;
    return readings;
  }

  /** Whether the last {@link #read} found that a thread had read or woken a loop. */
  boolean passedInput() {
    return passedInput;
  }

  /** Whether a platform thread has started since the last call. It may have ended too. */
  boolean startedOne() {
    long before = started;
    started = Native.run(STARTED_COUNT, null, null, 0, 0);
    return started != before;
  }

  private static Traffic.Reading read(
      Thread thread, KernelThread task, boolean hasRead, long cpuNs) {
    Object holder = Raw.UNSAFE.getReference(thread, HOLDER);
    Traffic.State state;
    if ((Raw.UNSAFE.getIntVolatile(holder, STATUS) & WAITING) == 0) {
      state = task.isRunning() ? Traffic.State.RUNNING : Traffic.State.LISTENING;
    } else {
      // A virtual thread waits for its input with no carrier.
      boolean isCarrier = isOfJdkClass(thread, "jdk.internal.misc.CarrierThread");
      state = isCarrier && hasRead ? Traffic.State.LISTENING : Traffic.State.ASLEEP;
    }
    boolean isTimer = isTimer(thread, Raw.UNSAFE.getReference(holder, TASK));
    return new Traffic.Reading(thread.threadId(), state, isTimer, hasRead, cpuNs);
  }

  private static boolean isTimer(Thread thread, Object task) {
    return isOfJdkClass(thread, "java.util.TimerThread")
        || (isOfJdkClass(task, "java.util.concurrent.ThreadPoolExecutor$Worker")
            && isScheduled(
                Raw.UNSAFE.getReference(
                    task, Raw.UNSAFE.objectFieldOffset(task.getClass(), "this$0"))));
  }

  private static boolean isScheduled(Object pool) {
    Class<?> type = pool.getClass();
    while (type.getClassLoader() != null) {
      type = type.getSuperclass();
    }
    return type.getName().equals("java.util.concurrent.ScheduledThreadPoolExecutor");
  }

  /** Goes by the name, so as to load no class. */
  private static boolean isOfJdkClass(Object object, String name) {
    return object != null
        && object.getClass().getClassLoader() == null
        && object.getClass().getName().equals(name);
  }

  /** What {@code ThreadMXBean} calls, without its module. It gives -1 once a thread has ended. */
  private static long cpuTime() {
    Procedure p = new Procedure();
    p.give(p.call(Libjvm.symbol("jmm_GetThreadCpuTime"), p.argument(0), p.argument(5)));
    return p.finish();
  }

  private static long startedCount() {
    Procedure p = new Procedure();
    long function = Libjvm.symbol("jmm_GetLongAttribute");
    p.give(
        p.call(
            function, p.argument(0), Procedure.Word.of(0), Procedure.Word.of(THREAD_TOTAL_COUNT)));
    return p.finish();
  }
}
