package fleetwarm.node.replica;

import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;

/** How far a node is from serving instances. The order is part of the peers' format. */
public enum Standing {
  FORMING("empty: waiting for every member, or for a majority that has formed"),
  RECOVERING("recovering lost data: needs a majority of the members from among the others"),
  CATCHING_UP("catching up: needs a majority, counting itself"),
  READY("ready");

  private final String words;

  Standing(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }

  /** Whether its disk is not known to lack anything that it acknowledged. */
  boolean hasData() {
    return this == CATCHING_UP || this == READY;
  }

  /** What a node that is not ready tells an instance. */
  public Refused refusal() {
    return new Refused(Reason.NOT_READY, "the node is " + words);
  }
}
