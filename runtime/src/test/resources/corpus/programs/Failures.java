package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/** Throwable's state, and the constructors of the library's exceptions. */
public class Failures {
  static class Quiet extends RuntimeException {
    Quiet() {
      super("quiet", null, false, false);
    }

    @Override
    public String getLocalizedMessage() {
      return "localized " + getMessage();
    }
  }

  static class Cheap extends Exception {
    @Override
    public synchronized Throwable fillInStackTrace() {
      say("no trace");
      return this;
    }

    @Override
    public String getMessage() {
      return "computed";
    }
  }

  public static void main(String[] args) {
    Error cause = new Error("cause");
    Throwable[] all = {
      new Throwable(),
      new Throwable(cause),
      new Exception("m"),
      new RuntimeException("m", cause),
      new IllegalStateException((Throwable) null),
      new Quiet(),
      new Cheap(),
      new AssertionError(),
      new AssertionError(cause),
      new AssertionError("m"),
      new AssertionError(1),
      new AssertionError('c'),
      new AssertionError(1.5),
      new AssertionError(true),
      new AssertionError("m", cause),
      new IndexOutOfBoundsException(1),
      new IndexOutOfBoundsException(2L),
      new ArrayIndexOutOfBoundsException(3),
      new StringIndexOutOfBoundsException(4),
      new ClassNotFoundException("m"),
      new ClassNotFoundException("m", cause),
      new ExceptionInInitializerError(),
      new ExceptionInInitializerError("m"),
      new ExceptionInInitializerError(cause),
      new TypeNotPresentException("T", null),
      new EnumConstantNotPresentException(Control.Light.class, "BLUE"),
      new NumberFormatException("m"),
      new NullPointerException("m"),
      new InterruptedException(),
      new StackOverflowError(),
      new OutOfMemoryError("m"),
      new NoClassDefFoundError("m"),
      new BootstrapMethodError(cause),
      new InternalError(cause),
      new SecurityException(cause),
      new NoSuchElementException("m")
    };
    for (Throwable t : all) {
      say(
          t,
          t.getMessage(),
          t.getLocalizedMessage(),
          t.getCause(),
          t instanceof RuntimeException,
          t instanceof LinkageError,
          t instanceof VirtualMachineError,
          t instanceof ReflectiveOperationException,
          t instanceof IllegalArgumentException);
      show(() -> t.initCause(t));
      show(() -> t.initCause(cause).getCause());
      show(() -> t.initCause(null));
      attempt(() -> t.addSuppressed(t));
      attempt(() -> t.addSuppressed(null));
      t.addSuppressed(cause);
      t.addSuppressed(new Cheap());
      say((Object[]) t.getSuppressed());
    }
    try {
      Integer.parseInt("x");
    } catch (IllegalArgumentException e) {
      say(e, e.initCause(cause).getCause(), e.getSuppressed().length);
    }
    try {
      Math.floorMod(1, args.length);
    } catch (ArithmeticException e) {
      say(e);
    }
    attempt(() -> Vec.of(1).iterator().remove());
    Vec.of(1, 2).iterator().forEachRemaining(n -> say(n));
  }
}
