package fleetwarm.hotspot.machine;

import org.jspecify.annotations.Nullable;

/** This JVM is not built as we expect, so the service must run without shared code. */
public final class UnsupportedJvm extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnsupportedJvm(String why) {
    super(why);
  }

  /** Finds one behind the failure of a class's initializer, or returns null. */
  public static @Nullable UnsupportedJvm behind(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof UnsupportedJvm unsupported) {
        return unsupported;
      }
    }
    return null;
  }
}
