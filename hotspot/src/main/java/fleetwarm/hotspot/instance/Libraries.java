package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.install.ForeignCode;
import fleetwarm.hotspot.vm.Carriers;
import fleetwarm.hotspot.vm.VmThread;
import fleetwarm.hotspot.wire.Linux;
import fleetwarm.hotspot.wire.Proc;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the native libraries of a service can still act, once its threads are suspended. No
 * suspension reaches a thread inside a library.
 */
final class Libraries {
  /** How the names of threads begin that have no group. Any other may be a library's. */
  private static final String[] OF_THE_JVM =
      ("fleetwarm-,VM ,GC Thread,G1 ,ZWorker,ZDriver,ZDirector,ZStat,ZUncommitter,RuntimeWorker,"
              + "C1 Compiler,C2 Compiler,Service Thread,Monitor Deflati,StringDedup,AsyncLog")
          .split(",", -1);

  private final ThreadGroup own;

  Libraries(ThreadGroup own) {
    this.own = own;
  }

  /** Whether a thread of the service's is inside one. */
  boolean areInACall() {
    for (Thread thread : ForeignCode.isOnlyTheJdks() ? new Thread[0] : threads()) {
      if (isServices(thread) && VmThread.isInNativeCode(thread)) {
        StackTraceElement[] frames = Carriers.runningOn(thread).getStackTrace();
        if (frames.length > 0 && !endsWithItsCall(frames[0])) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether one may have a thread of its own. */
  boolean haveThreads() {
    if (ForeignCode.isOnlyTheJdks()) {
      return false;
    }
    BitSet known = new BitSet();
    known.set((int) Linux.pid()); // It only waits for the main thread.
    for (Thread thread : threads()) {
      if (thread != null && !(isServices(thread) && isAttached(thread))) {
        known.set(VmThread.idOf(thread));
      }
    }
    for (int id : Proc.threads()) {
      if (!known.get(id) && !isOfTheJvm(Proc.ofThread(id, "comm"))) {
        return true;
      }
    }
    return false;
  }

  /** The ids of the service's threads in native code, once none is in a library's call. */
  BitSet threadsOutside() {
    BitSet ids = new BitSet();
    for (Thread thread : threads()) {
      if (isServices(thread) && VmThread.isInNativeCode(thread) && !isAttached(thread)) {
        ids.set(VmThread.idOf(thread));
      }
    }
    return ids;
  }

  private boolean isServices(@Nullable Thread thread) {
    return thread != null && thread.getThreadGroup() != own;
  }

  private static boolean isAttached(Thread thread) {
    return VmThread.isInNativeCode(thread) && thread.getStackTrace().length == 0;
  }

  /** The JDK's native methods and Netty's do one thing, and return. A downcall has no frame. */
  private static boolean endsWithItsCall(StackTraceElement top) {
    String module = String.valueOf(top.getModuleName());
    return top.isNativeMethod()
        && (module.startsWith("java.")
            || module.startsWith("jdk.")
            || top.getClassName().startsWith("fleetwarm.") // The thread that exits.
            || top.getClassName().contains("netty.channel."));
  }

  /** One that has ended has no name. */
  private static boolean isOfTheJvm(String name) {
    boolean is = name.isEmpty();
    for (String start : OF_THE_JVM) {
      is |= name.startsWith(start);
    }
    return is;
  }

  /** Its end may hold nulls. */
  private Thread[] threads() {
    ThreadGroup root = own.getParent();
    Thread[] threads = new Thread[2 * root.activeCount()];
    root.enumerate(threads);
    return threads;
  }
}
