package fleetwarm.app.tiering;

import java.util.List;
import java.util.Map;

/** The cache as tiering sees it. No method but {@link #close} may wait for the network. */
public interface Cache {
  /** Starts to hand entries to {@link Tiering#offer}. */
  void start(Tiering tiering);

  /** Never called on the guest thread while the guest runs. */
  void publish(String name, long hotness, byte[] payload, List<List<byte[]>> parts);

  /** Tells whether earlier publishes are still on their way. */
  default boolean isSaving() {
    return false;
  }

  /** Asks for more variants of a routine that is hot and has none that can go in. */
  default void requestVariants(String name) {}

  default void addStatistics(Map<String, Number> statistics) {}

  /** Saves what it can of the publishes, within its deadlines. */
  default void close() {}
}
