package fleetwarm.hotspot.instance;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an instance does beyond taking code. It is called on the gate's thread. */
public interface Role {
  /** For an instance that only takes code. */
  Role READER = new Role() {};

  /** Does what is due. */
  default void work(long nowNs) {}

  /**
   * Called when the JVM exits, before the client closes. Returns false while there is more to do.
   */
  default boolean finish(long nowNs, boolean hurried) {
    return true;
  }

  /** Why a method that is hot gets no code from this instance, or null. */
  default @Nullable String failureOf(MethodSlot slot) {
    return null;
  }

  default void addStatistics(Map<String, Number> statistics) {}
}
