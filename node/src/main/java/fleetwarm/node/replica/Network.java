package fleetwarm.node.replica;

import fleetwarm.protocol.Roster.Seat;

/** How a replica reaches its peers. It may lose or delay anything. */
public interface Network {
  /** Hears of one request, later and on the replica thread. */
  interface Listener {
    /** More of the reply has arrived. */
    void onProgress();

    /** The reply must be the reply to this very request. */
    void onReply(PeerMessage reply);

    void onFailure();
  }

  /** Sends a request to whatever has the member's name, and returns what gives it up. */
  Runnable send(Seat member, PeerMessage request, Listener listener);

  /** The member's name may lead to another machine by now than the last requests went to. */
  default void lookUpAgain(Seat member) {}

  /** It is a member no longer. */
  default void hangUp(Seat member) {}
}
