package support;

/** Prints results and failures in a form that does not depend on the runtime's own messages. */
public final class Check {
  public interface Action {
    void run() throws Throwable;
  }

  public interface Value {
    Object get() throws Throwable;
  }

  public static void say(Object... values) {
    StringBuilder line = new StringBuilder();
    for (Object value : values) {
      line.append(value).append(' ');
    }
    System.out.println(line);
  }

  public static void show(Value value) {
    attempt(() -> say(value.get()));
  }

  public static void attempt(Action action) {
    try {
      action.run();
    } catch (Throwable thrown) {
      say(
          "threw",
          thrown.getClass().getName(),
          thrown.getCause() == null ? "" : thrown.getCause().getClass());
    }
  }
}
