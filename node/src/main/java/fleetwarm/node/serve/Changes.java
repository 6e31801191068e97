package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Tells an index of each build that has changed since it last asked. Its owner guards it. */
final class Changes {
  private final Shelf shelf;
  private final Consumer<Holding> index;
  private long readTo = -1;

  Changes(Shelf shelf, Consumer<Holding> index) {
    this.shelf = shelf;
    this.index = index;
  }

  void catchUp() {
    var unused = catchUpUnless(() -> false);
  }

  /** Returns whether it got to the end. If not, the next call goes on from there. */
  boolean catchUpUnless(BooleanSupplier isOverdue) {
    for (Holding build : shelf.loggedAfter(readTo)) {
      if (isOverdue.getAsBoolean()) {
        return false;
      }
      index.accept(build);
      readTo = build.lastSequence();
    }
    return true;
  }
}
