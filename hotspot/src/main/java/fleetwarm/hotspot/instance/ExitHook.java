package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.role.Role.Exit;
import fleetwarm.hotspot.seeder.Ending;
import fleetwarm.hotspot.vm.MainThread;
import fleetwarm.hotspot.wire.Wire;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Method;
import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A seeder's shutdown hook, which also learns the exit status. The JDK tells no hook of it, but the
 * thread that starts the hooks has it on its stack.
 */
final class ExitHook extends Thread implements Function<Stream<StackFrame>, Exit> {
  private static final String LIVE_FRAME = "java.lang.LiveStackFrame";

  private static final long LONGEST_MS = 660_000;
  private static final long SIGNAL_CHECK_MS = 5_000;

  /** The gate's thread ends sooner by itself, unless it is stuck. */
  private static final long AFTER_SIGNAL_MS = 12_000;

  /** For so long this thread may itself be stuck. */
  private static final int SILENT_SECONDS = 10;

  private final Instance instance;
  private Exit exit = Exit.OTHER;

  /** The argument of {@code System.exit}. */
  private @Nullable Long status;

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
    return ((ExitHook) currentThread()).exit;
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

  /** From now on it waits no longer than any instance does. */
  void hurry() {
    hurries = true;
  }

  boolean knowsStatus() {
    return status != null || exit == Exit.AFTER_MAIN;
  }

  ExitDeadline prepareDeadline() {
    if (status != null) {
      return new ExitDeadline(status.intValue());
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
        Wire.open("java.lang");
        exit = ((StackWalker) method(LIVE_FRAME, "getStackWalker").invoke(null)).walk(this);
      }
    } catch (Throwable unknown) {
      // As with a full heap. Were it thrown, the service's own hooks might not run.
    }
    super.start();
  }

  @Override
  public Exit apply(Stream<StackFrame> stack) {
    for (Iterator<StackFrame> frames = stack.iterator(); frames.hasNext(); ) {
      StackFrame frame = frames.next();
      String method =
          frame.getClassName().equals("java.lang.Shutdown") ? frame.getMethodName() : "";
      if (method.equals("shutdown")) {
        return Exit.AFTER_MAIN;
      } else if (method.equals("exit")) {
        status = firstLocal(frame);
        return status != null && status.intValue() == 0 ? Exit.WITH_ZERO : Exit.OTHER;
      }
    }
    return Exit.OTHER;
  }

  private static @Nullable Long firstLocal(StackFrame frame) {
    try {
      Object[] locals = (Object[]) method(LIVE_FRAME, "getLocals").invoke(frame);
      return (Long) method(LIVE_FRAME + "$PrimitiveSlot", "longValue").invoke(locals[0]);
    } catch (ReflectiveOperationException unknown) {
      return null;
    }
  }

  private static Method method(String type, String name) throws ReflectiveOperationException {
    Method method = Class.forName(type).getMethod(name);
    method.setAccessible(true);
    return method;
  }
}
