package fleetwarm.codec;

/**
 * Where received bytes and the tables about them are kept: on the heap, or in memory of a runtime
 * that must not take the heap of its service.
 */
public interface Memory {
  Blocks newBlocks();

  Ints newInts();

  /** Whether it should get no more entries or claims for now, whatever their budgets say. */
  default boolean isFull() {
    return false;
  }
}
