package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.role.Role.Exit;
import fleetwarm.hotspot.wire.Wire;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Method;
import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A seeder's shutdown hook, which also learns the exit status. The JDK tells no hook of it, but the
 * thread that starts the hooks has it on its stack.
 */
final class ExitHook extends Thread implements Function<Stream<StackFrame>, Exit> {
  private static final String LIVE_FRAME = "java.lang.LiveStackFrame";

  private final Instance instance;
  private Exit exit = Exit.OTHER;

  private ExitHook(OwnThreads group, Instance instance) {
    super(group, instance, "fleetwarm-exit", OwnThreads.STACK_BYTES, false);
    this.instance = instance;
  }

  /** Of this type, so that an instance that will never seed need not load this class. */
  static Thread create(OwnThreads group, Instance instance, Thread gate) {
    Thread exit = OwnThreads.setApart(new ExitHook(group, instance));
    return OwnThreads.setApart(new LastHook(group, instance, exit, gate));
  }

  /** Only on such a hook's own thread. */
  static Exit exit() {
    return ((ExitHook) currentThread()).exit;
  }

  @Override
  public void start() {
    try {
      if (instance.seeds()) {
        Wire.open(instance.instrumentation, "java.lang");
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
        return isFirstLocalZero(frame) ? Exit.WITH_ZERO : Exit.OTHER;
      }
    }
    return Exit.OTHER;
  }

  private static boolean isFirstLocalZero(StackFrame frame) {
    try {
      Object[] locals = (Object[]) method(LIVE_FRAME, "getLocals").invoke(frame);
      Long slot = (Long) method(LIVE_FRAME + "$PrimitiveSlot", "longValue").invoke(locals[0]);
      return slot.intValue() == 0;
    } catch (ReflectiveOperationException unknown) {
      return false;
    }
  }

  private static Method method(String type, String name) throws ReflectiveOperationException {
    Method method = Class.forName(type).getMethod(name);
    method.setAccessible(true);
    return method;
  }
}
