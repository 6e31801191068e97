package fleetwarm.hotspot.machine;

import org.jspecify.annotations.Nullable;

/** This JVM is not built as we expect, so the service must run without shared code. */
public final class UnsupportedJvm extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What to change, as a sentence without its full stop. */
  public final String remedy;

  /** The cause under which the nodes count this start. docs/cold-starts.md lists them. */
  public final String kind;

  public UnsupportedJvm(String why) {
    this(why, "Use one of the JDKs that docs/jdks.md lists, or a later fleetwarm");
  }

  public UnsupportedJvm(String why, String remedy) {
    this("jdk", why, remedy);
  }

  public UnsupportedJvm(String kind, String why, String remedy) {
    super(why);
    this.kind = kind;
    this.remedy = remedy;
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
