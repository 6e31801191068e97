package fleetwarm.claims;

import java.util.List;

/**
 * Searches that leave no trace in the JDK's profiles. {@link List#indexOf} notes which classes'
 * {@code equals} it calls, and the service's own searches would be compiled for ours too.
 */
public final class ByIdentity {
  private ByIdentity() {}

  /** Where this very object is, or -1. */
  public static <T> int indexOf(List<T> list, T item) {
    for (int i = 0; i < list.size(); i++) {
      if (list.get(i) == item) {
        return i;
      }
    }
    return -1;
  }

  public static <T> boolean contains(List<T> list, T item) {
    return indexOf(list, item) >= 0;
  }
}
