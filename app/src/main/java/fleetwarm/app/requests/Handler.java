package fleetwarm.app.requests;

import java.util.Map;

/** A guest service and its instance, as a {@link RequestLoop} sees them. Guest thread only. */
public interface Handler {
  /** Returns the response line. */
  String handle(String request) throws Failure;

  /**
   * Throws an {@link OutOfMemoryError} if the heap has no room left for the instance's own work.
   */
  default void requireHeadroom() {}

  /** Does one short slice of the instance's own work, and says whether more is waiting. */
  boolean work();

  /** Whether a boot pack may still come, without which the first requests would compile. */
  default boolean awaitsPack() {
    return false;
  }

  /** The instance's statistics, by name. */
  Map<String, ? extends Number> statistics();

  /** What operators call the build, or the empty string. */
  default String buildName() {
    return "";
  }

  /** Answers an operator's sealed question. A question that is not authentic throws. */
  byte[] explain(byte[] sealedQuestion) throws Refusal;

  /** A throwable escaped the service. The message describes it, for a log. */
  final class Failure extends Exception {
    /** The line that stands in for the response. */
    public final String response;

    public Failure(String response, String description) {
      super(description, null, false, false);
      this.response = response;
    }
  }

  /** Why a question got no answer, in words that are safe to show to anybody. */
  final class Refusal extends Exception {
    public Refusal(String reason) {
      super(reason);
    }
  }
}
