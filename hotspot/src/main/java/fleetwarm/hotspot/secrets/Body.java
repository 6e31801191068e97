package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.Op.Form;
import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** A method as a graph of values, in which locals and the stack no longer appear. */
final class Body {
  /** The control of the call itself. */
  final Op entry;

  // Literals: a primitive or null, a string, a class or handle, and what nothing is known of.
  final Op primitive;
  final Op text;
  final Op sealed;
  final Op unknown;

  /** The five above, the parameters with the receiver first, and then the rest. */
  final List<Op> ops = new ArrayList<>();

  Body() {
    entry = add(Form.INPUT, null);
    primitive = add(Form.INPUT, null);
    text = add(Form.INPUT, null);
    sealed = add(Form.INPUT, null);
    unknown = add(Form.INPUT, null);
  }

  /** Null for a method that has no code, never returns, or has code that is not understood. */
  static @Nullable Body of(ParsedClass file, Member method) {
    if (!file.bodies.containsKey(method)) {
      file.bodies.put(method, build(method));
    }
    return file.bodies.get(method);
  }

  /** As {@link #of}, but does not keep the result. */
  static @Nullable Body build(Member method) {
    try {
      return method.codeLength() == 0 ? null : new BodyBuilder(method.decode()).build();
    } catch (AnalyzerException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  int firstParameter() {
    return unknown.index + 1;
  }

  Op add(Form form, @Nullable AbstractInsnNode instruction) {
    Op op = new Op(ops.size(), form, instruction);
    ops.add(op);
    return op;
  }
}
