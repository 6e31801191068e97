package fleetwarm.runtime;

import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestObject;
import java.util.Objects;

/**
 * A throwable that escaped a service's {@code handle}. The message is its class name and the
 * message that it was made with. No guest code runs to describe it, as that could change later
 * answers.
 */
public final class Escaped extends Exception {
  private final String response;

  Escaped(GuestObject throwable) {
    super(describe(throwable), null, false, false);
    this.response = "! " + throwable.module;
  }

  /** What stands in for the response: "! " and the class name. */
  public String response() {
    return response;
  }

  private static String describe(GuestObject throwable) {
    Field field = throwable.module.modules.require("java/lang/Throwable").declaredField("message");
    Object message = throwable.refs[Objects.requireNonNull(field).index];
    return throwable.module + (message == null ? "" : ": " + message);
  }
}
