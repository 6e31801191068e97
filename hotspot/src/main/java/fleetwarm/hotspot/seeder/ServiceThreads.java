package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Jdk;
import java.util.ArrayList;
import java.util.List;

/** Reads the service's threads. It calls no method that one of them could override. */
final class ServiceThreads {
  private static final long HOLDER = Raw.UNSAFE.objectFieldOffset(Thread.class, "holder");
  private static final long STATUS =
      Raw.UNSAFE.objectFieldOffset(Jdk.type("java.lang.Thread$FieldHolder"), "threadStatus");

  /** JVMTI's bit for a thread that sleeps, waits or is parked. */
  private static final int WAITING = 0x80;

  private static final long CPU_TIME = cpuTime();

  private ServiceThreads() {}

  /** Call it on one of our threads, whose group lies right below the root. */
  static List<Traffic.Reading> read() {
    ThreadGroup own = Thread.currentThread().getThreadGroup();
    ThreadGroup root = own.getParent();
    Thread[] threads = new Thread[2 * root.activeCount()];
    List<Traffic.Reading> readings = new ArrayList<>();
    for (int i = root.enumerate(threads) - 1; i >= 0; i--) {
      Thread thread = threads[i];
      long cpuNs =
          thread.getThreadGroup() == own
              ? -1
              : Native.run(CPU_TIME, null, null, thread.threadId(), 0);
      if (cpuNs >= 0) {
        int status = Raw.UNSAFE.getIntVolatile(Raw.UNSAFE.getReference(thread, HOLDER), STATUS);
        readings.add(new Traffic.Reading(thread.threadId(), (status & WAITING) == 0, cpuNs));
      }
    }
    return readings;
  }

  /** What {@code ThreadMXBean} calls, without its module. It gives -1 once a thread has ended. */
  private static long cpuTime() {
    Procedure p = new Procedure();
    p.give(p.call(Libjvm.symbol("jmm_GetThreadCpuTime"), p.argument(0), p.argument(5)));
    return p.finish();
  }
}
