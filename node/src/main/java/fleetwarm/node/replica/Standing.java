package fleetwarm.node.replica;

import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;

/** How far a node is from serving instances. The order is part of the peers' format. */
public enum Standing {
  FORMING("empty: waiting for every member, or for a majority that has formed"),
  RECOVERING("recovering lost data: needs a confirmed majority of the others, or all"),
  /** Its folder is a copy, or a later process has had its name. Neither proves a loss. */
  IN_DOUBT("recovering what it may have missed: needs a confirmed majority of the others, or all"),
  CATCHING_UP("catching up: needs a majority, counting itself"),
  UNCONFIRMED(
      "serving, unconfirmed: cannot rule out an old disk, and saves nothing, until more members are up"),
  READY("ready"),
  /** Serving, but its reads fail. Peers are told the standing that it has otherwise. */
  CUT_OFF("cut off: does not hear from a serving majority in time"),
  /** Peers are told {@link #FORMING} or {@link #RECOVERING}. */
  LOST(
      "waiting for an operator: its store was damaged or deleted, and no majority has one left; to"
          + " go on without the lost entries, restart it with --accept-loss"),
  /** Confirmed, but no read of it is complete. Peers are told {@link #READY}. */
  AMONG_UNCONFIRMED(
      "serving, with unconfirmed peers: no poll is answered and nothing saved until more members are up"),
  /** Serving, but a read or a commit is long overdue. Peers are told the standing that it had. */
  STALLED("stalled: its disk does not answer"),
  /**
   * Serving from the files that it has open, which its next start will not find. It goes on, as its
   * peers may have lost theirs too. They are told the standing that it had.
   */
  LACKING_FILES(
      "lacking files of its store: saves nothing; restart such nodes one at a time, each once the"
          + " last is ready"),
  /** It has yet to be added, or has been removed. Peers are told {@link #RECOVERING}. */
  GUEST("no member: serves nothing; stop it, or add it with 'fleetwarm members add'");

  private final String words;

  Standing(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }

  /** Whether it takes the requests of instances. */
  public boolean serves() {
    return isReady() || this == CUT_OFF || this == STALLED || this == LACKING_FILES;
  }

  /** Whether it also answers their fetches. Only a confirmed majority answers polls, or saves. */
  public boolean isReady() {
    return this == UNCONFIRMED || isConfirmed();
  }

  /** What becomes of it while the disk does not answer. */
  public Standing stalled() {
    return serves() ? STALLED : this;
  }

  /** Whether it is ready, and has ruled out that its own disk is an old one. */
  public boolean isConfirmed() {
    return this == READY || this == AMONG_UNCONFIRMED;
  }

  /** Whether nothing suggests that its disk lacks something that it acknowledged. */
  boolean looksWhole() {
    return this == CATCHING_UP || serves();
  }

  /** Whether it is known to. */
  boolean hasLostData() {
    return this == FORMING || this == RECOVERING || this == LOST;
  }

  /** What a node tells an instance whose request it cannot answer in this standing. */
  public Refused refusal() {
    return new Refused(Reason.NOT_READY, "the node is " + words);
  }
}
