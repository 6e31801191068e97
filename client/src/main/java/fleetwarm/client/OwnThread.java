package fleetwarm.client;

import org.jspecify.annotations.Nullable;

/** What the process wants done on each of the client's threads, before that loads any class. */
public final class OwnThread {
  private static volatile @Nullable Runnable first;

  private OwnThread() {}

  /** For an agent inside a service. Call it before any client is made. */
  public static void beginWith(Runnable step) {
    first = step;
  }

  /** The first statement of each thread. */
  public static void begin() {
    Runnable step = first;
    if (step != null) {
      step.run();
    }
  }
}
