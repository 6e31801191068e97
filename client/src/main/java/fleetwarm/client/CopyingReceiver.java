package fleetwarm.client;

import fleetwarm.codec.Memory;

/**
 * A receiver that keeps entries in memory of its own, so that the client holds nothing for each of
 * them. An entry's code lasts only until {@link #received} returns, and a variant may come twice.
 */
public interface CopyingReceiver extends Receiver {
  /** Where the client is to keep its catalog. */
  Memory memory();

  /** What the catalog may take there, if that is more than its usual share of the heap. */
  long budgetBytes();

  /** An earlier client's {@link CacheClient#id}, so that the nodes count one instance. */
  default long formerId() {
    return 0;
  }
}
