package fleetwarm.runtime;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Thrown;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.Routine;

/** A guest's {@code public static String handle(String)}, ready for requests. */
public final class Service {
  private final Machine machine;
  private final Routine handle;

  Service(Machine machine, Routine handle) {
    this.machine = machine;
    this.handle = handle;
  }

  /** Returns the response, or "! " and the class name of a throwable that escaped. */
  public String handle(String request) {
    try {
      return answer(request);
    } catch (Escaped escaped) {
      return escaped.response();
    }
  }

  /** See {@link Machine#requireHeadroom}. */
  public void requireHeadroom() {
    machine.requireHeadroom();
  }

  /** For a caller that must tell a failure from a response that only looks like one. */
  public String answer(String request) throws Escaped {
    machine.admitRequest(request);
    Frame frame = machine.frameAt(0);
    frame.refs[0] = request;
    try {
      machine.call(handle, frame);
      return String.valueOf(frame.takeResult());
    } catch (Thrown thrown) {
      throw new Escaped(thrown.throwable);
    }
  }
}
