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
  /** A publisher ignores the incarnations in its receipts. */
  COUNT_ACKNOWLEDGEMENT_FROM_BEFORE_WIPE,
  /** A read is answered from what the node has, without asking its peers. */
  READ_WITHOUT_BARRIER(" lacks "),
  /** A read is answered once the names in the logs are known, though its entries are not here. */
  READ_A_BUILD_THAT_LAGS(" lacks "),
  /** A node stores a publish in whatever epoch the build is in by then. */
  PUBLISH_IN_ANY_EPOCH("come back"),
  /** Nodes take a replaced twin for the latest incarnation, and so does the twin. */
  READ_THROUGH_A_REPLACED_TWIN(" lacks "),
  /** A peer whose disk looks whole is taken for confirmed. */
  VOUCH_FROM_AN_OLD_DISK,
  /** An unconfirmed majority calls entries absent. */
  ABSENT_ON_AN_OLD_DISK(" lacks "),
  /** A node ends the epoch as soon as it is asked for its vote. */
  RETIRE_ON_ONE_VOTE,
  /** A node that holds a build does not tell of its pin. */
  RETIRE_WITHOUT_THE_PINS,
  /** A reply that takes longer than 700 ms is given up. */
  GIVE_UP_ON_A_SLOW_LINK("slow links"),
  /** A publisher goes on counting two of three, whatever the members are by now. */
  COUNT_ACROSS_GENERATIONS,
  /** A tool that changes the members overlooks the ballots of others. */
  IGNORE_OTHER_BALLOTS("two rosters"),
  /** A tool adds two members in one generation. */
  ADD_TWO_AT_ONCE;

  boolean needsChangesOfMembers() {
    return compareTo(COUNT_ACROSS_GENERATIONS) >= 0;
  }

  /** Words from the message of the check that must catch it. */
  final String symptom;

  Bug() {
    this(" copies of ");
  }

  Bug(String symptom) {
    this.symptom = symptom;
  }
}
