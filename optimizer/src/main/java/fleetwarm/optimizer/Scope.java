package fleetwarm.optimizer;


import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.runtime.claims.ConstantValue;
import fleetwarm.runtime.claims.ExactClass;
import fleetwarm.runtime.claims.Initialized;
import fleetwarm.runtime.claims.PluginDigest;
import fleetwarm.runtime.claims.SameObject;
import fleetwarm.runtime.claims.SoleTarget;
import fleetwarm.runtime.claims.Unwritten;
import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.code.Symbol;
import fleetwarm.runtime.exec.Heap;
import fleetwarm.runtime.exec.OperandStack;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Literal;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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
