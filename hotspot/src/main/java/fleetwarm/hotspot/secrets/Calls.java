package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.Thing.Instance;
import fleetwarm.hotspot.secrets.Thing.Made;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Gives a call its meaning: from the {@link Library}, or by following it into its callees. Any
 * other call is opaque: its result is private, and its arguments escape.
 */
final class Calls {
  private static final int MOST_DEPTH = 8;

  // Bytes of callees' code, for one call of the initializer's and for all of them.
  private static final int MOST_BYTES_A_CALL = 1_500;
  private static final int MOST_BYTES = 60_000;

  private final Provenance provenance;
  private final Heap heap;
  private final Initializer initializer;
  private final LibraryCalls library;
  private int bytesInCall;
  private int bytes;

  Calls(Provenance provenance, Heap heap, Initializer initializer) {
    this.provenance = provenance;
    this.heap = heap;
    this.initializer = initializer;
    library = new LibraryCalls(heap);
  }

  Value resultOf(Step step, AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode site) {
      Value known = library.resultOf(step, site);
      return known != null
          ? known
          : opaque(step, Value.privateBy("a call through " + site.bsm.getName()));
    }
    MethodInsnNode call = (MethodInsnNode) instruction;
    Value known = library.resultOf(step, call);
    if (known != null) {
      return known;
    }
    if (step.activation.depth == 0) {
      bytesInCall = 0;
    }
    boolean constructs = call.name.equals("<init>");
    if (!constructs && isResultUnused(call) && !passesUnsharedThings(step)) {
      return Value.PUBLIC;
    }
    Value control = heap.read(step.control());
    if (!step.op.isGuarded && !control.isPrivate() && follow(step, call)) {
      return Value.PUBLIC;
    }
    Value cause =
        control.isPrivate()
            ? Value.PUBLIC.given(control)
            : Value.privateBy("a call of " + call.owner + "." + call.name);
    if (constructs) {
      heap.spoil(heap.read(step.input(0)), cause);
      if (Library.isTextClass(call.owner)) {
        heap.add(step.input(0), cause);
      }
    }
    return opaque(step, cause);
  }

  private static boolean isResultUnused(MethodInsnNode call) {
    return call.desc.endsWith(")V") || call.getNext().getOpcode() == Opcodes.POP;
  }

  /** Without such an argument, a callee can write nothing that is not private already. */
  private boolean passesUnsharedThings(Step step) {
    for (int i = 0; i < step.op.inputs.length; i++) {
      for (Thing thing : heap.read(step.input(i)).things) {
        if (thing instanceof Made made && !made.exposure.value.isPrivate()) {
          return true;
        }
      }
    }
    return false;
  }

  private Value opaque(Step step, Value cause) {
    for (int i = 0; i < step.op.inputs.length; i++) {
      heap.escape(heap.read(step.input(i)));
    }
    return cause;
  }

  /** Tells whether every method that the call may reach is being analysed. */
  private boolean follow(Step step, MethodInsnNode call) {
    Class<?> from = step.activation.method.holder;
    if (call.owner.startsWith("[") || (call.name.equals("<init>") && !isOrdinaryObject(step))) {
      return false;
    }
    if (call.name.equals("<init>") && call.owner.equals("java/lang/Object")) {
      return true;
    }
    Class<?> owner = provenance.resolve(from, call.owner);
    if (owner == null) {
      return false;
    }
    boolean isSpecial = call.getOpcode() == Opcodes.INVOKESPECIAL;
    // A call through super starts at the direct superclass, whichever ancestor it names.
    boolean isSuper = isSpecial && owner != from && !call.itf && !call.name.equals("<init>");
    Declared named =
        Declared.method(provenance, isSuper ? from.getSuperclass() : owner, call.name, call.desc);
    if (named == null) {
      return false;
    }
    if (isSpecial || call.getOpcode() == Opcodes.INVOKESTATIC || named.isOnlyTargetIn(owner)) {
      return enter(step, named);
    }
    Value receiver = heap.read(step.input(0));
    for (int i = 0; i < receiver.things.length && !receiver.isPrivate(); i++) {
      if (!(receiver.things[i] instanceof Instance instance)
          || !enter(step, named.selectIn(provenance, instance.type))) {
        return false;
      }
    }
    return !receiver.isPrivate();
  }

  private boolean isOrdinaryObject(Step step) {
    Value receiver = heap.read(step.input(0));
    return receiver.things.length == 1 && receiver.things[0] instanceof Instance;
  }

  private boolean enter(Step step, @Nullable Declared callee) {
    if (callee == null) {
      return false;
    }
    for (Activation begun : step.callees) {
      if (begun.method.isSameAs(callee)) {
        return true;
      }
    }
    int length = callee.member.codeLength();
    // A method that the initializer calls itself may be as long as it likes, as $values is.
    int charged = step.activation.depth == 0 ? 0 : length;
    if (step.activation.depth == MOST_DEPTH
        || bytesInCall + charged > MOST_BYTES_A_CALL
        || bytes + length > MOST_BYTES
        || step.activation.isWithin(callee)
        || !provenance.mayBeAnalysed(callee)) {
      return false;
    }
    Body body = Body.of(callee.file, callee.member);
    if (body == null) {
      return false;
    }
    bytesInCall += charged;
    bytes += length;
    Activation activation = new Activation(callee, body, step);
    step.callees = new ArrayList<>(step.callees);
    step.callees.add(activation);
    initializer.begin(activation);
    return true;
  }
}
