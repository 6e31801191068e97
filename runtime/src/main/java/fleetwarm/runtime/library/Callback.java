package fleetwarm.runtime.library;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.Routine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A static routine of the guest-side library, for a native to call one level below itself. */
final class Callback {
  private final Machine machine;
  private final Routine routine;

  Callback(Machine machine, String owner, String name, String descriptor) {
    this.machine = machine;
    this.routine =
        Objects.requireNonNull(machine.modules.require(owner).declaredRoutine(name, descriptor));
  }

  /** Calls a routine from one reference to another. */
  @Nullable Object apply(Frame caller, @Nullable Object argument) {
    Frame frame = below(caller);
    frame.refs[0] = argument;
    machine.call(routine, frame);
    return frame.takeResult();
  }

  /** Calls a routine from references to a primitive. */
  long ask(Frame caller, @Nullable Object... arguments) {
    Frame frame = below(caller);
    System.arraycopy(arguments, 0, frame.refs, 0, arguments.length);
    return machine.call(routine, frame);
  }

  private Frame below(Frame caller) {
    caller.repeatable = false;
    return machine.frameAt(caller.depth + 1);
  }
}
