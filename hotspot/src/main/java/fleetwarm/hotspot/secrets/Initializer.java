package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import fleetwarm.hotspot.secrets.Thing.Given;
import fleetwarm.hotspot.secrets.Thing.Instance;
import fleetwarm.hotspot.secrets.Thing.Sequence;
import java.lang.invoke.CallSite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The analysis of an initializer of the JDK's. Each step is taken once, and again whenever a cell
 * that it read has grown, until none grows. Nothing of the class is run.
 */
final class Initializer {
  /** Bounds the time. Past it, all of the class's computed statics are private. */
  private static final int MOST_STEPS = 400_000;

  private final Provenance provenance;
  private final Statics statics;
  private final Class<?> holder;
  private final ParsedClass file;
  private final Heap heap = new Heap();
  private final Calls calls;
  private final Map<String, Cell> finals = new HashMap<>();

  /** Static finals that something other than the initializer may write. Null until it has run. */
  private @Nullable List<String> reassigned;

  /** Private if the analysis as a whole has failed. */
  private Value failure = Value.PUBLIC;

  private int steps;

  Initializer(Provenance provenance, Statics statics, Class<?> holder) {
    this.provenance = provenance;
    this.statics = statics;
    this.holder = holder;
    file = provenance.loaded(holder);
    calls = new Calls(provenance, heap, this);
  }

  /** Judges one of the class's static finals. */
  Kind kindOf(Member field) {
    return new Summary(provenance).of(valueOf(field), field.descriptor());
  }

  Value valueOf(Member field) {
    if (reassigned == null) {
      reassigned = file.reassignedStatics();
      run();
    }
    return cellOf(field).value.given(failure);
  }

  private void run() {
    Member initializer = file.method("<clinit>", "()V");
    if (initializer != null) {
      Body body = provenance.mayTravel(holder, "<clinit>", "()V") ? Body.build(initializer) : null;
      if (body == null) {
        failure = Value.privateBy("the initializer is generated, or not understood");
        return;
      }
      begin(new Activation(new Declared(holder, file, initializer), body, null));
      for (Step step = heap.nextStale(); step != null; step = heap.nextStale()) {
        if (steps > MOST_STEPS) {
          failure = Value.privateBy("the initializer is too large");
          return;
        }
        take(step);
      }
    }
  }

  void begin(Activation activation) {
    for (Cell cell : activation.cells) {
      if (cell instanceof Step step && step.activation == activation) {
        take(step);
      }
    }
  }

  private void take(Step step) {
    steps++;
    Step outer = heap.reader;
    heap.reader = step;
    Value result = Value.PUBLIC;
    if (step.op.instruction != null) {
      result = execute(step, step.op.instruction);
    } else if (step.op.form == Op.Form.CHOICE) {
      for (int i = 0; i < step.op.inputs.length; i++) {
        heap.add(step, input(step, i));
      }
      result = result.given(control(step));
    } else {
      for (int i = 0; i < step.op.inputs.length && !result.isPrivate(); i++) {
        result = result.given(input(step, i));
      }
    }
    heap.add(step, result);
    heap.reader = outer;
  }

  private Value execute(Step step, AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof FieldInsnNode access) {
      return access(step, access);
    } else if (opcode >= Opcodes.INVOKEVIRTUAL && opcode <= Opcodes.INVOKEDYNAMIC) {
      return calls.resultOf(step, instruction);
    } else if (opcode == Opcodes.NEW) {
      return instantiate(step, ((TypeInsnNode) instruction).desc);
    } else if (opcode == Opcodes.NEWARRAY
        || opcode == Opcodes.ANEWARRAY
        || opcode == Opcodes.MULTIANEWARRAY) {
      return allocate(step);
    } else if (opcode == Opcodes.ARRAYLENGTH) {
      return heap.lengthOf(input(step, 0));
    } else if (opcode <= Opcodes.SALOAD) {
      return heap.elementsOf(input(step, 0)).given(input(step, 1));
    } else if (opcode <= Opcodes.SASTORE) {
      heap.storeElement(input(step, 0), input(step, 2).given(input(step, 1)).given(control(step)));
    } else if (opcode == Opcodes.ATHROW) {
      heap.escape(input(step, 0));
    } else {
      heap.add(Objects.requireNonNull(step.activation.caller), input(step, 0).given(control(step)));
    }
    return Value.PUBLIC;
  }

  /** The arrays of all dimensions are one thing, which holds itself. */
  private Value allocate(Step step) {
    Sequence array = step.sequence(true);
    for (int i = 0; i < step.op.inputs.length; i++) {
      heap.add(array.length, Value.PUBLIC.given(input(step, i)));
    }
    if (step.op.inputs.length > 1) {
      heap.add(array.elements, Value.of(array));
    }
    return Value.of(array);
  }

  private Value instantiate(Step step, String name) {
    if (Library.isTextClass(name)) {
      return Given.value(Kind.TEXT);
    }
    if (Library.isBuilder(name)) {
      return Value.of(step.sequence(false));
    }
    Class<?> type = provenance.resolve(step.activation.method.holder, name);
    // The VM writes the final target of a call site.
    if (type == null
        || !provenance.files.isJdk(type)
        || !provenance.mayTravel(type)
        || CallSite.class.isAssignableFrom(type)) {
      return Value.privateBy("an object of " + name);
    }
    if (step.made == null) {
      step.made = new Instance(type);
    }
    return Value.of(step.made);
  }

  private Value access(Step step, FieldInsnNode access) {
    Class<?> from = step.activation.method.holder;
    Declared field =
        Declared.field(
            provenance, provenance.resolve(from, access.owner), access.name, access.desc);
    if (field == null) {
      Value unresolved = Value.privateBy("a field of " + access.owner + ", which is not loaded");
      for (int i = 0; i < step.op.inputs.length; i++) {
        heap.spoil(input(step, i), unresolved);
      }
      return unresolved;
    }
    switch (access.getOpcode()) {
      case Opcodes.GETSTATIC -> {
        return readStatic(field);
      }
      case Opcodes.GETFIELD -> {
        return heap.fieldOf(input(step, 0), field);
      }
      case Opcodes.PUTSTATIC -> writeStatic(field, input(step, 0).given(control(step)));
      default -> heap.storeField(input(step, 0), field, input(step, 1).given(control(step)));
    }
    return Value.PUBLIC;
  }

  private Value readStatic(Declared field) {
    String name = field.member.name();
    boolean isFinal = field.member.is(ACC_FINAL);
    Kind kind = statics.declaredKind(field);
    if (kind == null && isFinal && field.holder == holder) {
      return heap.read(cellOf(field.member));
    }
    kind = kind != null ? kind : isFinal ? statics.kindOf(field.holder, name) : Kind.PRIVATE;
    return kind != Kind.PRIVATE
        ? Given.value(kind)
        : Value.privateBy(
            (isFinal ? "the private static " : "the variable static ")
                + field.holder.getName()
                + "."
                + name);
  }

  private void writeStatic(Declared field, Value value) {
    boolean isOwnFinal = field.holder == holder && field.member.is(ACC_FINAL);
    if (isOwnFinal) {
      heap.add(cellOf(field.member), value);
    }
    if (!isOwnFinal || !isJdkTable(field.member)) {
      heap.escape(value);
    }
  }

  /** The JDK fills its stable arrays of primitives in their initializers alone. */
  private boolean isJdkTable(Member field) {
    return field.descriptor().startsWith("[")
        && !field.descriptor().endsWith(";")
        && !field.is(ACC_PUBLIC)
        && JdkStatics.isJdk(holder)
        && field.isStable();
  }

  private Cell cellOf(Member field) {
    String key = field.name() + ";" + field.descriptor();
    Cell cell = finals.get(key);
    if (cell == null) {
      cell = new Cell();
      finals.put(key, cell);
      Object constant = field.constantValue();
      if (Objects.requireNonNull(reassigned).contains(field.name())) {
        cell.value = Value.privateBy("another method assigns it");
      } else if (constant != null && !provenance.mayTravel(holder, field, constant)) {
        cell.value = Value.privateBy("its literal is generated");
      } else if (constant instanceof String) {
        cell.value = Given.value(Kind.TEXT);
      }
    }
    return cell;
  }

  private Value input(Step step, int i) {
    return heap.read(step.input(i));
  }

  private Value control(Step step) {
    return heap.read(step.control());
  }
}
