package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.instance.MethodSlot;
import fleetwarm.sharing.Turn;
import org.jspecify.annotations.Nullable;

/** One hot method, from the moment that it is found until its code is saved or given up. */
final class Job {
  final Census.Watched watched;
  final MethodSlot slot;

  /** Set while it waits for its turn or is being compiled. */
  @Nullable Turn turn;

  int compiles;

  /** Why it is left to C2, or null. */
  @Nullable String failure;

  /** Since when it has been without code. Its profile needs a while to show what went wrong. */
  long lackingSinceNs;

  Job(Census.Watched watched, MethodSlot slot, long nowNs) {
    this.watched = watched;
    this.slot = slot;
    lackingSinceNs = nowNs;
  }

  boolean isSaved() {
    return turn == null && slot.slot().installed() != null && slot.slot().isSaved();
  }

  boolean isGivenUp() {
    return failure != null || compiles >= Seeder.MAX_COMPILES;
  }
}
