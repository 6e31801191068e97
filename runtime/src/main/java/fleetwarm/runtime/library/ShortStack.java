package fleetwarm.runtime.library;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pattern over a long text on a thread of its own. A pattern may recurse for each character,
 * and on the guest's vast stack one request could so take more memory than the machine has.
 */
final class ShortStack implements Runnable {
  /** Shorter texts are not worth a thread. */
  static final int LONG_TEXT = 4096;

  /** Twice what the stock JVM's main thread has, and many times what its others do. */
  private static final long STACK_BYTES = 16 << 20;

  private final Method method;
  private final String text;
  private final @Nullable Object[] arguments;
  private @Nullable Object result;
  private @Nullable Throwable failure;

  private ShortStack(Method method, String text, @Nullable Object[] arguments) {
    this.method = method;
    this.text = text;
    this.arguments = arguments;
  }

  /** Does what {@link Method#invoke} does. */
  static @Nullable Object invoke(Method method, String text, @Nullable Object[] arguments)
      throws InvocationTargetException {
    ShortStack call = new ShortStack(method, text, arguments);
    Thread thread = new Thread(null, call, "fleetwarm-pattern", STACK_BYTES);
    thread.setDaemon(true);
    thread.start();
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    if (call.failure != null) {
      throw new InvocationTargetException(call.failure);
    }
    return call.result;
  }

  @Override
  public void run() {
    try {
      result = method.invoke(text, arguments);
    } catch (InvocationTargetException e) {
      failure = e.getCause();
    } catch (IllegalAccessException e) {
      failure = new IllegalStateException(e);
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }
}
