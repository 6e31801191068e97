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

/** An interpreter frame in terms of nodes, which becomes a {@link FrameState}. Dead slots are null. */
final class Snapshot {
  final @Nullable Snapshot caller;
  final Routine routine;
  final int pc;
  final @Nullable Node[] slots;

  /** The values that need a register, its callers' included. */
  final List<Node> uses = new ArrayList<>();

  /** Its index among the emitted states, or -1. */
  int index = -1;

  Snapshot(@Nullable Snapshot caller, Routine routine, int pc, @Nullable Node[] slots) {
    this.caller = caller;
    this.routine = routine;
    this.pc = pc;
    this.slots = slots;
    if (caller != null) {
      uses.addAll(caller.uses);
    }
    for (Node value : slots) {
      if (value != null && !value.floats()) {
        uses.add(value);
      }
    }
  }
}
