package fleetwarm.node.replica;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Calls one peer, one request at a time, and checks who answers. */
final class Line {
  private final Peer peer;
  private final Self self;
  private final Host host;
  private final Runnable onFailure;
  private @Nullable PeerCall call;
  private String complaint = "";

  Line(Peer peer, Self self, Host host, Runnable onFailure) {
    this.peer = peer;
    this.self = self;
    this.host = host;
    this.onFailure = onFailure;
  }

  /** Ends in one call of {@code onReply}, or of the line's {@code onFailure}. */
  void call(PeerMessage.Body body, BiConsumer<Greeting, PeerMessage.Body> onReply) {
    PeerMessage request = new PeerMessage(self.greeting(peer.sightings()), body);
    call = new PeerCall(peer, host, request, reply -> receive(reply, onReply), this::fail);
  }

  void tick() {
    if (call != null) {
      call.tick();
    }
  }

  private void receive(PeerMessage reply, BiConsumer<Greeting, PeerMessage.Body> onReply) {
    Greeting greeting = reply.greeting();
    self.adopt(greeting.cluster(), greeting.roster());
    boolean isFounder = greeting.cluster() != Identity.NONE && greeting.generation() == 0;
    peer.foundersDigest = isFounder ? greeting.membersDigest() : 0;
    peer.isBlank = greeting.cluster() == Identity.NONE && greeting.generation() == 0;
    if (isOfAnotherGeneration(greeting)
        || !(peer.isGuest() || self.members().roster().seats().contains(peer.seat))) {
      fail(); // Whichever is behind has now been told.
      return;
    }
    complain(objectionTo(greeting));
    if (!complaint.isEmpty()) {
      fail();
      return;
    }
    peer.greeting = greeting;
    if (self.isSameCluster(greeting) && !self.members().isGuest() && !peer.isGuest()) {
      self.register().admit(greeting);
      self.compareWith(greeting);
    }
    onReply.accept(greeting, reply.body());
  }

  private boolean isOfAnotherGeneration(Greeting greeting) {
    return greeting.generation() != self.members().generation() && !isForeign(greeting);
  }

  private boolean isForeign(Greeting greeting) {
    Identity identity = self.identity();
    boolean bothFormed = identity.isFormed() && greeting.cluster() != Identity.NONE;
    return bothFormed && greeting.cluster() != identity.cluster();
  }

  private String objectionTo(Greeting greeting) {
    if (!self.hasSameMembers(greeting)) {
      return greeting.cluster() != Identity.NONE && !self.identity().isFormed()
          ? "was given other --peers than this node, which 'fleetwarm members' has not added"
          : "was given other --peers than this node";
    }
    if (greeting.member() != peer.member) {
      return "is the same node as " + self.members().nameAt(greeting.member());
    }
    return isForeign(greeting) ? "has the data folder of another cluster than this node" : "";
  }

  private void complain(String objection) {
    if (!objection.isEmpty() && !objection.equals(complaint)) {
      host.log().accept(peer.seat.name() + " " + objection + "; ignoring it");
    }
    complaint = objection;
  }

  private void fail() {
    peer.greeting = null;
    onFailure.run();
  }
}
