package fleetwarm.optimizer;

import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/** One activation of a routine in the compiled code: the root, or an inlined call. */
final class Scope {
  final Compilation compilation;
  final Routine routine;
  final Body body;
  final int depth;

  private final @Nullable Path caller;
  private @Nullable Snapshot callerSnapshot;

  /** The caller's path stands at the call, without its arguments, until this scope is parsed. */
  Scope(Compilation compilation, Routine routine, Body body, @Nullable Path caller) {
    this.compilation = compilation;
    this.routine = routine;
    this.body = body;
    this.caller = caller;
    this.depth = caller == null ? 0 : caller.scope.depth + 1;
  }

  @Nullable Snapshot callerSnapshot() {
    if (callerSnapshot == null && caller != null) {
      callerSnapshot = caller.snapshot(caller.sp);
    }
    return callerSnapshot;
  }

  /** Counts how often a routine is on the stack of inlined calls. */
  int activations(Routine other) {
    return (routine == other ? 1 : 0) + (caller == null ? 0 : caller.scope.activations(other));
  }
}
