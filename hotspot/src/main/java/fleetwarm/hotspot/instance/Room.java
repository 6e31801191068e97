package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.vm.VmFlags;
import java.util.concurrent.locks.LockSupport;
import jdk.internal.misc.VM;

/** The memory that the agent needs beside the service's. */
final class Room {
  /** More than twice what a seeder of a small service takes. The JVM commits only what is used. */
  private static final long METASPACE_BYTES = 8 << 20;

  private static final long HEAP_BYTES = 2 << 20;
  private static final long LOOK_NS = 100_000_000;

  /** Resolved now: that takes heap, which is gone when they are needed. */
  @SuppressWarnings("UnusedVariable")
  private static final Class<?>[] NEEDED = {LockSupport.class, System.class, Thread.class};

  private final Runtime runtime = Runtime.getRuntime();
  private final Instance instance;

  Room(Instance instance) {
    this.instance = instance;
  }

  /** A limit that the user has given is for the service's classes, so ours come on top. */
  static void addMetaspace() {
    String given = String.join(" ", VM.getRuntimeArguments());
    long limit = given.contains("MaxMetaspaceSize") ? VmFlags.get("MaxMetaspaceSize") : 0;
    if (limit > 0 && limit + METASPACE_BYTES > 0) {
      VmFlags.set("MaxMetaspaceSize", limit + METASPACE_BYTES);
    }
  }

  /**
   * Waits so long at least, and until the heap has room. Returns false if the JVM exits first. It
   * tries no allocation to find out, as a failed one would set off {@code ExitOnOutOfMemoryError}.
   */
  boolean await(long leastNs) {
    for (long startNs = System.nanoTime(); !instance.exiting; LockSupport.parkNanos(LOOK_NS)) {
      var unused = Thread.interrupted();
      if (System.nanoTime() - startNs >= leastNs && hasHeap()) {
        return true;
      }
    }
    return false;
  }

  /** Garbage counts as used, but the JVM collects before a heap gets this full of it. */
  private boolean hasHeap() {
    long most = runtime.maxMemory();
    long free = most - runtime.totalMemory() + runtime.freeMemory();
    return free > HEAP_BYTES || free > most / 8;
  }
}
