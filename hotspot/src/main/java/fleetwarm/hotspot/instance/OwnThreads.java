package fleetwarm.hotspot.instance;

import fleetwarm.client.Log;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.concurrent.ThreadFactory;

/**
 * The group of all our threads. It lies beside the service's, which so neither counts nor
 * interrupts them, and what they throw ends here. A thread that one of them makes joins it too.
 */
final class OwnThreads extends ThreadGroup implements ThreadFactory {
  /** Resolved now: that takes heap, which may be gone when it is needed. */
  private static final Class<?> NO_MEMORY = OutOfMemoryError.class;

  /** The service's -Xss may be too small for us. */
  static final long STACK_BYTES = 1 << 20;

  /** Not System.err, which the service may replace, lock or send to its logger. */
  final PrintStream log = Log.over(new FileOutputStream(FileDescriptor.err), this);

  OwnThreads() {
    super(root(), "fleetwarm");
  }

  /** A thread that has none of its maker's thread-local values, and not its class loader. */
  Thread newThread(String job, Runnable body) {
    return setApart(new Thread(this, body, "fleetwarm-" + job, STACK_BYTES, false));
  }

  /** For the log. */
  @Override
  public Thread newThread(Runnable body) {
    return newThread("log", body);
  }

  static Thread setApart(Thread thread) {
    thread.setContextClassLoader(ClassLoader.getPlatformClassLoader());
    thread.setDaemon(true);
    return thread;
  }

  /** A full heap is the service's affair, and not worth a line. */
  @Override
  public void uncaughtException(Thread thread, Throwable thrown) {
    try {
      if (!NO_MEMORY.isInstance(thrown) && !NO_MEMORY.isInstance(thrown.getCause())) {
        log.println(
            "fleetwarm: taking no more shared code: "
                + thrown
                + ". Restart the instance, and report this as a bug of fleetwarm's.");
      }
    } catch (Throwable again) {
      // The JVM would print it.
    }
  }

  private static ThreadGroup root() {
    ThreadGroup group = Thread.currentThread().getThreadGroup();
    while (group.getParent() != null) {
      group = group.getParent();
    }
    return group;
  }
}
