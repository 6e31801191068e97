package java.lang;

import java.io.Serializable;
import java.util.Arrays;

/** The runtime makes its own without a constructor, and sets only message and cause. */
public class Throwable implements Serializable {
  private String message;
  private Throwable cause;
  private boolean causeGiven;
  private boolean dropsSuppressed;
  private Throwable[] suppressed;

  public Throwable() {
    fillInStackTrace();
  }

  public Throwable(String message) {
    this();
    this.message = message;
  }

  public Throwable(Throwable cause) {
    this(cause == null ? null : cause.toString(), cause);
  }

  public Throwable(String message, Throwable cause) {
    this(message, cause, true, true);
  }

  protected Throwable(String message, Throwable cause, boolean suppresses, boolean traces) {
    if (traces) {
      fillInStackTrace();
    }
    this.message = message;
    this.cause = cause;
    this.causeGiven = true;
    this.dropsSuppressed = !suppresses;
  }

  /** There are no stack traces, but a subclass can override this and notice the call. */
  public Throwable fillInStackTrace() {
    return this;
  }

  public String getMessage() {
    return message;
  }

  public String getLocalizedMessage() {
    return getMessage();
  }

  public Throwable getCause() {
    return cause;
  }

  public Throwable initCause(Throwable newCause) {
    if (causeGiven || cause != null) {
      throw new IllegalStateException(
          "Can't overwrite cause with " + (newCause == null ? "a null" : newCause), this);
    }
    if (newCause == this) {
      throw new IllegalArgumentException("Self-causation not permitted", this);
    }
    cause = newCause;
    causeGiven = true;
    return this;
  }

  public final void addSuppressed(Throwable other) {
    if (other == this) {
      throw new IllegalArgumentException("Self-suppression not permitted", other);
    }
    if (other == null) {
      throw new NullPointerException("Cannot suppress a null exception.");
    }
    if (!dropsSuppressed) {
      suppressed =
          suppressed == null ? new Throwable[1] : Arrays.copyOf(suppressed, suppressed.length + 1);
      suppressed[suppressed.length - 1] = other;
    }
  }

  public final Throwable[] getSuppressed() {
    return suppressed == null ? new Throwable[0] : suppressed.clone();
  }

  public String toString() {
    String text = getLocalizedMessage();
    return text == null ? getClass().getName() : getClass().getName() + ": " + text;
  }
}
