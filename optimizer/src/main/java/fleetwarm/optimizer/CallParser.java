package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.code.Symbol;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One call: finds its target if it can, and inlines it if that pays. */
final class CallParser {
  private final Path start;
  private final Routine resolved;
  private final int poolIndex;
  private final Scope scope;
  private final Compilation compilation;
  private final Graph graph;
  private final Facts facts;
  private final Types types;

  /** The slot of the first argument. */
  private final int first;

  CallParser(Path path, Routine resolved, int poolIndex) {
    this.start = path;
    this.resolved = resolved;
    this.poolIndex = poolIndex;
    this.scope = path.scope;
    this.compilation = scope.compilation;
    this.graph = compilation.graph;
    this.facts = compilation.facts;
    this.types = compilation.types;
    this.first = path.sp - resolved.argumentSlots;
  }

  /** Tells whether the path goes on behind the call. */
  boolean parse(int opcode) {
    if (resolved.isStatic() != (opcode == INVOKESTATIC)) {
      graph.leave(start, Op.HAND_OVER);
      return false;
    }
    if (!resolved.hasBody() && scope.routine.module.pool().isSite(poolIndex)) {
      compilation.symbols.nameByIndex(resolved, Symbol.Kind.SITE, scope.routine.module, poolIndex);
    }
    return opcode == INVOKEVIRTUAL ? virtual(start.slot(first)) : direct(start, resolved);
  }

  private boolean virtual(Node receiver) {
    GuestModule host = scope.routine.module;
    GuestModule named =
        (GuestModule)
            Objects.requireNonNull(facts.dependOnEntry(host, host.pool().ownerIndex(poolIndex)));
    Routine target;
    if (!named.isInterface() && (resolved.is(ACC_PRIVATE | ACC_FINAL) || named.is(ACC_FINAL))) {
      target = named.dispatch.select(resolved);
      if (target == null) {
        return call(start, Op.CALL_VIRTUAL, resolved);
      }
    } else {
      GuestModule exact = types.exactType(start, receiver);
      if (exact != null) {
        target = exact.dispatch.select(resolved);
        return target == null ? call(start, Op.CALL_VIRTUAL, resolved) : direct(start, target);
      }
      target =
          start.isRare() || !compilation.betsOnStability(scope)
              ? null
              : facts.dependOnSoleTarget(named, resolved);
      if (target == null) {
        return byProfile(receiver);
      }
      if (named.isInterface()) {
        types.checkCast(start, receiver, named); // Nothing else has checked it.
      }
    }
    if (receiver.constantStatic() == null || types.exactType(start, receiver) == null) {
      types.checkNonNull(start, receiver);
    }
    return direct(start, target);
  }

  /** Tests for the one or two receiver types that the call has seen, and inlines for each. */
  private boolean byProfile(Node receiver) {
    GuestModule[] seen = scope.body.receiversAt(start.pc);
    Routine[] targets = new Routine[seen.length];
    for (int i = 0; i < seen.length; i++) {
      Routine target = seen[i].dispatch.select(resolved);
      if (target == null
          || (target.hasBody() && !compilation.shouldInline(target, scope, start.frequency))) {
        return call(start, Op.CALL_VIRTUAL, resolved);
      }
      targets[i] = target;
    }
    if (seen.length == 0 || !compilation.betsOnProfile(scope) || start.isRare()) {
      return call(start, Op.CALL_VIRTUAL, resolved);
    }
    Node type = graph.guarded(start, new Node(Op.TYPE_OF, Kinds.REFERENCE, receiver));
    List<Path> returned = new ArrayList<>();
    Path rest = start.fork(start.block, start.frequency);
    for (int i = 0; i < seen.length; i++) {
      facts.dependOnBytes(seen[i]);
      Node test = new Node(IF_ACMPNE, Kinds.VOID, type, Node.object(seen[i]));
      Path path = rest;
      if (i == seen.length - 1) {
        graph.guarded(path, test);
      } else {
        graph.end(path, test);
        rest = path.fork(path.block.branch(), path.frequency);
        path.block = path.block.branch();
      }
      types.learnExactType(path, receiver, seen[i]);
      if (direct(path, targets[i])) {
        returned.add(path);
      }
    }
    if (returned.isEmpty()) {
      return false;
    }
    Path joined = graph.merge(returned);
    start.continueFrom(joined);
    start.sp = joined.sp;
    System.arraycopy(joined.slots, 0, start.slots, 0, joined.sp);
    return true;
  }

  /** Calls a known target, whose receiver has been checked. */
  private boolean direct(Path path, Routine target) {
    if (target.hasBody()) {
      Body body =
          compilation.shouldInline(target, scope, path.frequency)
              ? facts.dependOnBody(target)
              : null;
      return body == null ? call(path, Op.CALL, target) : inline(path, target, body);
    }
    boolean bound = target.module.isLibrary() && !target.is(ACC_ABSTRACT);
    Native code = bound && !target.module.mayRunInitializer() ? target.nativeCode() : null;
    if (!(code instanceof Native.Function || code instanceof Native.Query)) {
      return call(path, Op.CALL, target);
    }
    compilation.depth = Math.max(compilation.depth, scope.depth + 1);
    Node[] arguments = popArguments(path);
    Node other = arguments.length > 1 ? arguments[1] : Node.constant(0);
    Node result =
        code instanceof Native.Function function
            ? apply(path, target, function, arguments[0], other)
            : ask(path, target, arguments[0], other);
    return push(path, result);
  }

  private Node ask(Path path, Routine target, Node receiver, Node other) {
    boolean onString = target.module.name.equals("java/lang/String");
    if (onString && target.name.equals("length")) {
      return graph.guarded(path, new Node(Op.STRING_LENGTH, Kinds.NARROW, receiver));
    } else if (onString && target.name.equals("charAt")) {
      ExplicitChecks.index(path, Op.STRING_LENGTH, receiver, other);
      return graph.guarded(path, new Node(Op.STRING_CHAR, Kinds.NARROW, receiver, other));
    }
    return graph.guard(path, new Node(Op.ASK, Kinds.NARROW, receiver, other).subject(target));
  }

  private Node apply(Path path, Routine target, Native.Function function, Node left, Node right) {
    Node call = new Node(Op.APPLY, Kinds.NARROW, left, right).subject(target);
    try {
      return left.isConstant() && right.isConstant()
          ? Node.constant(function.apply(left.number, right.number))
          : graph.guarded(path, call);
    } catch (ArithmeticException | IllegalArgumentException alwaysThrows) {
      return graph.guarded(path, call);
    }
  }

  private boolean inline(Path path, Routine target, Body body) {
    facts.enterInlined();
    if (target.isStatic() && target.module.mayRunInitializer()) {
      InstructionParser.initialize(path, target.module);
    }
    path.sp = first;
    Scope inner = new Scope(compilation, target, body, path);
    compilation.depth = Math.max(compilation.depth, inner.depth);
    compilation.inlined.add(target);
    Path entry = new Path(inner, path.block);
    entry.continueFrom(path);
    entry.frequency = path.frequency;
    System.arraycopy(path.slots, first, entry.slots, 0, target.argumentSlots);
    Path exit = new RoutineParser(inner).parse(entry);
    facts.exitInlined();
    if (exit == null) {
      return false;
    }
    path.continueFrom(exit);
    return push(path, exit.slot(0));
  }

  private boolean call(Path path, int opcode, Routine target) {
    Node call =
        new Node(opcode, resolved.resultKind, popArguments(path))
            .subject(target)
            .number(scope.depth);
    call.nonNull = resolved.isFactory();
    return push(path, graph.effect(path, call, path.snapshot(first)));
  }

  private Node[] popArguments(Path path) {
    String kinds = resolved.parameterKinds();
    Node[] arguments = new Node[kinds.length()];
    for (int i = arguments.length - 1; i >= 0; i--) {
      arguments[i] = path.pop(Kinds.slots(kinds.charAt(i)));
    }
    return arguments;
  }

  private boolean push(Path path, Node result) {
    if (resolved.isFactory()) {
      path.sp--;
    }
    if (resolved.resultKind != Kinds.VOID) {
      path.push(result, Kinds.slots(resolved.resultKind));
    }
    return true;
  }
}
