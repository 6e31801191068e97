package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.Thing.Given;
import org.jspecify.annotations.Nullable;

/** A method as it is called from one place, with a cell for each op of its body. */
final class Activation {
  final Declared method;
  final Cell[] cells;

  /** The call, which takes the result. Null for the initializer itself. */
  final @Nullable Step caller;

  final int depth;

  Activation(Declared method, Body body, @Nullable Step caller) {
    this.method = method;
    this.caller = caller;
    depth = caller == null ? 0 : caller.activation.depth + 1;
    cells = new Cell[body.ops.size()];
    for (Op op : body.ops) {
      int parameter = op.index - body.firstParameter();
      if (op.form != Op.Form.INPUT) {
        cells[op.index] = new Step(op, this);
      } else if (caller != null && (parameter >= 0 || op == body.entry)) {
        cells[op.index] = op == body.entry ? caller.control() : caller.input(parameter);
      } else {
        cells[op.index] = new Cell();
      }
    }
    cells[body.text.index].value = Given.value(Kind.TEXT);
    cells[body.sealed.index].value = Given.value(Kind.SEALED);
    cells[body.unknown.index].value = Value.privateBy("a caught exception or a dynamic constant");
  }

  boolean isWithin(Declared other) {
    return method.isSameAs(other) || (caller != null && caller.activation.isWithin(other));
  }
}
