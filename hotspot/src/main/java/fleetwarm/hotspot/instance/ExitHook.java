package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.role.Role.Exit;
import fleetwarm.hotspot.seeder.Ending;
import fleetwarm.hotspot.vm.ExitCall;
import fleetwarm.hotspot.vm.MainThread;
import java.io.File;
import org.jspecify.annotations.Nullable;

/**
 * A seeder's shutdown hook, which also learns the exit status. The JDK tells no hook of it, but the
 * thread that starts the hooks has it on its stack.
 */
final class ExitHook extends Thread {
  private static final long LONGEST_MS = 660_000;
  private static final long SIGNAL_CHECK_MS = 5_000;

  /** The gate's thread ends sooner by itself, unless it is stuck. */
  private static final long AFTER_SIGNAL_MS = 12_000;

  /** For so long this thread may itself be stuck. */
  private static final int SILENT_SECONDS = 10;

  /** Whether the service's threads stand still. */
  volatile boolean isAlone;

  private final Instance instance;
  private @Nullable Departure departure;
  private long status = ExitCall.UNKNOWN;
  private volatile @Nullable ExitDeadline deadline;
  private volatile boolean hurries;
  private long lastMs = LONGEST_MS;
  private long nextCheckMs = SIGNAL_CHECK_MS;

  private ExitHook(OwnThreads group, Instance instance) {
    super(group, instance, "fleetwarm-exit", OwnThreads.STACK_BYTES, false);
    this.instance = instance;
  }

  /** Of this type, so that an instance that will never seed need not load this class. */
  static Thread create(OwnThreads group, Instance instance, Thread gate) {
    ExitHook exit = (ExitHook) OwnThreads.setApart(new ExitHook(group, instance));
    return OwnThreads.setApart(new LastHook(group, instance, exit, gate));
  }

  /** Only on such a hook's own thread. */
  static Exit exit() {
    long status = ((ExitHook) currentThread()).status;
    return status == ExitCall.AFTER_MAIN
        ? Exit.AFTER_MAIN
        : status == 0 ? Exit.WITH_ZERO : Exit.OTHER;
  }

  /** Whether a seeder may work on. That thread must ask often, or the deadline comes. */
  static boolean mayGoOn(long waitedMs) {
    return ((ExitHook) currentThread()).hasTime(waitedMs);
  }

  private boolean hasTime(long waitedMs) {
    ExitDeadline set = deadline;
    if (set != null) {
      set.putOff(SILENT_SECONDS);
    }
    if (waitedMs >= nextCheckMs && set != null) {
      nextCheckMs += SIGNAL_CHECK_MS;
      try {
        lastMs = new Ending().isSignalled() ? Math.min(lastMs, waitedMs + AFTER_SIGNAL_MS) : lastMs;
      } catch (OutOfMemoryError fullHeap) {
        hurry();
      }
    }
    return !hurries && waitedMs < lastMs;
  }

  /** Whether the service would act on if the process lived. That thread must ask often. */
  static boolean mustEnd(long waitedMs, @Nullable File statistics) {
    return !((ExitHook) currentThread()).departs(waitedMs, statistics);
  }

  private boolean departs(long waitedMs, @Nullable File statistics) {
    try {
      if (departure == null && isAlone) {
        departure = new Departure(getThreadGroup(), waitedMs);
      }
      return departure == null || departure.advance(waitedMs, statistics);
    } catch (OutOfMemoryError fullHeap) {
      hurry();
      return true;
    }
  }

  /** From now on it waits no longer than any instance does. */
  void hurry() {
    hurries = true;
  }

  boolean knowsStatus() {
    return status != ExitCall.UNKNOWN;
  }

  ExitDeadline prepareDeadline() {
    if (status != ExitCall.AFTER_MAIN) {
      return new ExitDeadline((int) status);
    }
    return new ExitDeadline(
        MainThread.hasEndedWithoutException() && new Ending().hasMainBegun() ? 0 : 1);
  }

  void begin(ExitDeadline prepared) {
    prepared.putOff(SILENT_SECONDS);
    deadline = prepared;
  }

  @Override
  public void start() {
    try {
      if (instance.seeds()) {
        status = ExitCall.status();
      }
    } catch (Throwable unknown) {
      // As in an unknown JVM. Were it thrown, the service's own hooks might not run.
    }
    super.start();
  }
}
