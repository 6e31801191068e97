package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.MetaspaceBean;
import fleetwarm.hotspot.vm.VmFlags;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import jdk.internal.misc.VM;

/** The memory that the agent needs beside the service's. */
final class Room {
  /** More than twice what a seeder of a small service takes. The JVM commits only what is used. */
  private static final long METASPACE_BYTES = 8 << 20;

  private static final int HEAP_BYTES = 2 << 20;
  private static final long LOOK_NS = 100_000_000;

  /** For our other threads to meet the full heap too, and end. */
  static final long SETTLE_NS = 1_000_000_000;

  /** Resolved now: that takes heap, which is gone when they are needed. */
  @SuppressWarnings("UnusedVariable")
  private static final Class<?>[] NEEDED = {LockSupport.class, System.class, Thread.class};

  private final Runtime runtime = Runtime.getRuntime();
  private final Instance instance;

  Room(Instance instance) {
    this.instance = instance;
  }

  /** A limit that the user has given is for the service's classes, so ours come on top. */
  static void addMetaspace(List<String> options) {
    String given = String.join(" ", options);
    long limit = given.contains("MaxMetaspaceSize") ? VmFlags.get("MaxMetaspaceSize") : 0;
    if (limit > 0 && limit + METASPACE_BYTES > 0) {
      VmFlags.set("MaxMetaspaceSize", limit + METASPACE_BYTES);
      MetaspaceBean.keepWithinItsLimit();
    }
  }

  /** Where {@code heap.so} has added room for us, the service is told plain java's limits. */
  static void hideAddedHeap() {
    if (Native.callOwn("is_cramped") != 0) {
      throw new UnsupportedJvm(
          "jvm-options",
          "the heap is as large as compressed references allow, so it has no room for the agent",
          "Make it 64 MB smaller, as with -Xmx32672m");
    }
    long added = Native.callOwn("hide_from_beans");
    if (added == 0) {
      return;
    }
    for (String method : List.of("maxMemory", "totalMemory", "freeMemory")) {
      Native.bind(Runtime.class, method, Native.ownFunction(method));
    }
    VmFlags.showAs("MaxHeapSize", VmFlags.get("MaxHeapSize") - added);
    if (!VmFlags.isGiven("MaxDirectMemorySize")) {
      long directLimit = Raw.UNSAFE.objectFieldOffset(VM.class, "directMemory");
      Raw.UNSAFE.putLongVolatile(VM.class, directLimit, Runtime.getRuntime().maxMemory());
    }
  }

  /**
   * Waits so long at least, and until the heap has room. Returns false if the JVM exits first.
   *
   * <p>Given a time, it tries an allocation whenever that has doubled, as a quiet service may never
   * collect its garbage. So give none before the heap has been full: a failed try would set off
   * {@code ExitOnOutOfMemoryError}.
   */
  boolean await(long leastNs) {
    return await(leastNs, leastNs);
  }

  private boolean await(long leastNs, long firstTryNs) {
    long tryNs = firstTryNs;
    for (long startNs = System.nanoTime(); !instance.exiting; LockSupport.parkNanos(LOOK_NS)) {
      var unused = Thread.interrupted();
      long waitedNs = System.nanoTime() - startNs;
      if (waitedNs >= leastNs && hasHeap()) {
        return true;
      } else if (tryNs > 0 && waitedNs >= tryNs) {
        tryNs *= 2;
        if (canAllocate()) {
          return true;
        }
      }
    }
    return false;
  }

  /** The same for a heap that has not been full. It allocates nothing. */
  boolean awaitWithoutTrying(long leastNs) {
    return await(leastNs, 0);
  }

  private static boolean canAllocate() {
    try {
      return new byte[HEAP_BYTES].length > 0;
    } catch (OutOfMemoryError stillFull) {
      return false;
    }
  }

  /** Garbage counts as used. */
  boolean hasHeap() {
    long most = runtime.maxMemory();
    long free = most - runtime.totalMemory() + runtime.freeMemory();
    return free > HEAP_BYTES || free > most / 8;
  }
}
