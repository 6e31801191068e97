package fleetwarm.hotspot.secrets;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An op within one call of its method, and the cell of its result. */
final class Step extends Cell {
  final Op op;
  final Activation activation;
  boolean isStale;

  /** What it has made, if it makes anything. */
  Thing.@Nullable Made made;

  /** The calls that it has begun, if it is a call. */
  List<Activation> callees = List.of();

  Step(Op op, Activation activation) {
    this.op = op;
    this.activation = activation;
  }

  Cell input(int i) {
    return activation.cells[op.inputs[i].index];
  }

  Cell control() {
    return activation.cells[op.control == null ? 0 : op.control.index];
  }

  Thing.Sequence sequence(boolean isArray) {
    if (made == null) {
      made = new Thing.Sequence(isArray);
    }
    return (Thing.Sequence) made;
  }
}
