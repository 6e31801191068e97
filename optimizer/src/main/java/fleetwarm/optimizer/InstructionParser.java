package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.code.Symbol;
import fleetwarm.runtime.exec.Heap;
import fleetwarm.runtime.exec.OperandStack;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Literal;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/** Turns the instructions that do not jump into nodes. Calls are in {@link CallParser}. */
final class InstructionParser {
  private final Scope scope;
  private final Graph graph;
  private final Facts facts;
  private final Types types;

  InstructionParser(Scope scope) {
    this.scope = scope;
    this.graph = scope.compilation.graph;
    this.facts = scope.compilation.facts;
    this.types = scope.compilation.types;
  }

  /** Tells whether the path goes on with the next instruction. */
  boolean parse(Path path, int opcode, int operand) {
    switch (opcode) {
      case NOP -> {}
      case ACONST_NULL -> path.push(Node.object(null), 1);
      case SIPUSH -> path.push(Node.constant(operand), 1);
      case LCONST_0 -> path.push(Node.constant(operand), 2);
      case FCONST_0 -> path.push(Node.constant(Arithmetic.bits((float) operand)), 1);
      case DCONST_0 -> path.push(Node.constant(Arithmetic.bits((double) operand)), 2);
      case ILOAD, LLOAD, ALOAD -> path.push(path.slot(operand), opcode == LLOAD ? 2 : 1);
      case ISTORE, LSTORE, ASTORE -> path.slots[operand] = path.pop(opcode == LSTORE ? 2 : 1);
      case IINC -> {
        Node increment = Node.constant(Body.operand(scope.body.instructions[path.pc + 1]));
        path.slots[operand] = Algebra.apply(graph, path, IADD, path.slot(operand), increment);
      }
      case POP, POP2 -> path.sp -= opcode - POP + 1;
      case DUP, DUP_X1, DUP_X2, DUP2, DUP2_X1, DUP2_X2, SWAP ->
          path.sp = OperandStack.shuffle(opcode, path.slots, path.sp);
      case IALOAD, LALOAD, FALOAD, DALOAD, AALOAD, BALOAD, CALOAD, SALOAD ->
          loadElement(path, opcode);
      case IASTORE, LASTORE, FASTORE, DASTORE, AASTORE, BASTORE, CASTORE, SASTORE ->
          storeElement(path, opcode);
      case ARRAYLENGTH -> {
        Node array = path.pop(1);
        path.push(
            array.opcode == Op.NEW_ARRAY
                ? array.inputs[0]
                : access(path, array, new Node(Op.ARRAY_LENGTH, Kinds.NARROW, array)),
            1);
      }
      case MONITORENTER, MONITOREXIT -> types.checkNonNull(path, path.pop(1));
      case NEWARRAY -> {
        return newArray(path, facts.dependOnModule(Heap.primitiveArrayName(operand)));
      }
      case ATHROW, MULTIANEWARRAY -> {
        return leave(path, Op.HAND_OVER);
      }
      default -> {
        if (!Arithmetic.isArithmetic(opcode)) {
          Object entry = facts.dependOnEntry(scope.routine.module, operand);
          return entry == null ? leave(path, Op.EXIT) : withEntry(path, opcode, operand, entry);
        }
        if (opcode == LCMP
            && !(path.slot(path.sp - 2).isConstant() && path.slot(path.sp - 4).isConstant())) {
          path.guardState(); // The branch that follows compares by itself, and must not need this
          // result.
        }
        int rightSlots = Arithmetic.rightSlots(opcode);
        Node right = rightSlots == 0 ? null : path.pop(rightSlots);
        Node left = path.pop(Arithmetic.leftSlots(opcode));
        path.push(
            Algebra.apply(graph, path, opcode, left, right == null ? left : right),
            Arithmetic.resultSlots(opcode));
      }
    }
    return true;
  }

  private boolean withEntry(Path path, int opcode, int index, Object entry) {
    switch (opcode) {
      case LDC -> constant(path, index, entry);
      case GETSTATIC, PUTSTATIC, GETFIELD, PUTFIELD -> {
        Field field = (Field) entry;
        boolean write = opcode == PUTSTATIC || opcode == PUTFIELD;
        if (field.isStatic() != (opcode <= PUTSTATIC)
            || (write && field.refusesWritesFrom(scope.routine.module))) {
          return leave(path, Op.HAND_OVER);
        } else if (field.isStatic()) {
          staticField(path, opcode, field);
        } else {
          field(path, opcode, field);
        }
      }
      case NEW -> {
        return newObject(path, (GuestModule) entry);
      }
      case ANEWARRAY -> {
        return newArray(path, facts.dependOnModule(((GuestModule) entry).arrayName()));
      }
      case CHECKCAST -> types.checkCast(path, path.slot(path.sp - 1), (GuestModule) entry);
      case INSTANCEOF -> path.push(types.instanceOf(path, path.pop(1), (GuestModule) entry), 1);
      default -> {
        return new CallParser(path, (Routine) entry, index).parse(opcode);
      }
    }
    return true;
  }

  private void constant(Path path, int index, Object entry) {
    if (entry instanceof ConstantPool.Primitive primitive) {
      path.push(Node.constant(primitive.bits()), Kinds.slots(primitive.kind()));
    } else if (entry instanceof Literal) {
      scope.compilation.symbols.nameByIndex(
          entry, Symbol.Kind.LITERAL, scope.routine.module, index);
      Node literal = new Node(Op.LOAD_LITERAL, Kinds.REFERENCE).subject(entry).nonNull();
      literal.pinned = true; // Evaluating it interns it.
      path.push(graph.pure(path, literal), 1);
    } else {
      path.push(Node.object(entry), 1);
    }
  }

  private void loadElement(Path path, int opcode) {
    Node index = path.pop(1);
    Node array = path.pop(1);
    ExplicitChecks.index(path, Op.ARRAY_LENGTH, array, index);
    Node load = new Node(opcode, opcode == AALOAD ? Kinds.REFERENCE : Kinds.NARROW, array, index);
    load.memory = path.memory;
    path.push(graph.guarded(path, load), opcode == LALOAD || opcode == DALOAD ? 2 : 1);
  }

  private void storeElement(Path path, int opcode) {
    Node value = path.pop(opcode == LASTORE || opcode == DASTORE ? 2 : 1);
    Node index = path.pop(1);
    Node array = path.pop(1);
    ExplicitChecks.index(path, Op.ARRAY_LENGTH, array, index);
    graph.effect(path, new Node(opcode, Kinds.VOID, value, array, index), path.guardState());
  }

  private void staticField(Path path, int opcode, Field field) {
    boolean initialized = initialize(path, field.module);
    int size = Kinds.slots(field.kind);
    int variant = field.kind == Kinds.REFERENCE ? 1 : 0;
    if (opcode == PUTSTATIC) {
      Node value = path.pop(size);
      Node store = new Node(Op.PUT_STATIC + variant, Kinds.VOID, value).subject(field);
      graph.effect(path, store, path.guardState());
      graph.remember(path, loadStatic(path, field, variant), value);
      return;
    }
    boolean fold =
        initialized
            && !path.isRare()
            && (field.isFinal() || scope.compilation.betsOnStability(scope));
    Node constant = fold ? facts.dependOnValue(field) : null;
    if (constant != null) {
      path.push(constant, size);
      return;
    }
    Node load = loadStatic(path, field, variant);
    if (initialized && field.isFinal()) {
      load.memory = Node.UNCHANGING;
    }
    path.push(graph.pure(path, load), size);
  }

  private static Node loadStatic(Path path, Field field, int variant) {
    Node load = new Node(Op.GET_STATIC + variant, field.kind).subject(field);
    load.memory = path.memory;
    return load;
  }

  private void field(Path path, int opcode, Field field) {
    int size = Kinds.slots(field.kind);
    int variant = field.kind == Kinds.REFERENCE ? 1 : 0;
    Node value = opcode == PUTFIELD ? path.pop(size) : null;
    Node object = path.pop(1);
    if (value != null) {
      Node store = new Node(Op.PUT_FIELD + variant, Kinds.VOID, value, object).number(field.index);
      graph.effect(path, store, types.isNonNull(path, object) ? null : path.guardState());
      types.learnNonNull(path, object);
    }
    Node load = new Node(Op.GET_FIELD + variant, field.kind, object).number(field.index);
    load.memory = path.memory;
    if (value != null) {
      graph.remember(path, load, value);
    } else {
      path.push(access(path, object, load), size);
    }
  }

  /** Adds a load that fails only if its object is null. */
  private Node access(Path path, Node object, Node load) {
    if (types.isNonNull(path, object)) {
      Node value = graph.pure(path, load);
      types.absorbNullCheck(path, object, load);
      return value;
    }
    Node value = graph.guarded(path, load);
    types.learnNonNull(path, object);
    return value;
  }

  private boolean newObject(Path path, GuestModule type) {
    if (type.hostValued) {
      path.push(Node.object(null), 1); // The constructor makes it.
    } else if (type.is(ACC_ABSTRACT | ACC_INTERFACE)) {
      return leave(path, Op.HAND_OVER);
    } else {
      initialize(path, type);
      Node object = new Node(Op.NEW_OBJECT, Kinds.REFERENCE).subject(type).nonNull();
      path.push(graph.guard(path, object), 1); // Even an unused one fails in a full heap.
    }
    return true;
  }

  private boolean newArray(Path path, @Nullable GuestModule type) {
    if (type == null) {
      return leave(path, Op.EXIT);
    }
    path.push(
        graph.guard(
            path, new Node(Op.NEW_ARRAY, Kinds.REFERENCE, path.pop(1)).subject(type).nonNull()),
        1);
    return true;
  }

  /** Claims that a module is initialized and returns true, or else adds a barrier. */
  static boolean initialize(Path path, GuestModule module) {
    Compilation compilation = path.scope.compilation;
    if (compilation.facts.dependOnInitialized(module, path.isRare())) {
      return true;
    }
    Node passed = new Node(Op.INITIALIZE, Kinds.VOID).subject(module);
    if (compilation.graph.find(path, passed) == null) {
      Node barrier = new Node(Op.INITIALIZE, Kinds.VOID).subject(module).number(path.scope.depth);
      compilation.graph.effect(path, barrier, path.snapshot(path.spBefore));
      compilation.graph.remember(path, passed, passed);
    }
    return false;
  }

  private boolean leave(Path path, int opcode) {
    graph.leave(path, opcode);
    return false;
  }
}
