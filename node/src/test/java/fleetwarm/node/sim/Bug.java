package fleetwarm.node.sim;

/** Faults planted around the real code, to show that the simulation's checks can fail. */
enum Bug {
  NONE,
  /** The disk reports a commit while it is only in the page cache. */
  ACKNOWLEDGE_BEFORE_FSYNC,
  /** A node that is catching up takes every peer's log for empty. */
  SKIP_CATCH_UP,
  /** A publisher tells members apart by address, and one node has two. */
  COUNT_A_NODE_TWICE,
  /** A wiped node does not wait out the attempts that it acknowledged. */
  COUNT_ACKNOWLEDGEMENT_FROM_BEFORE_WIPE,
  /** The other half of that rule: a publisher's attempt never ends. */
  UNBOUNDED_ATTEMPT,
  /** A read is answered from what the node has, without asking its peers. */
  READ_WITHOUT_BARRIER
}
