package fleetwarm.node.replica;

import java.util.function.BiConsumer;

/** Calls one peer, one request at a time and each with a deadline. */
final class Line {
  private static final long NEVER = Long.MAX_VALUE;

  private final Peer peer;
  private final Self self;
  private final Host host;
  private final Runnable onFailure;
  private long call;
  private long deadlineMs = NEVER;
  private String complaint = "";

  Line(Peer peer, Self self, Host host, Runnable onFailure) {
    this.peer = peer;
    this.self = self;
    this.host = host;
    this.onFailure = onFailure;
  }

  /** Ends in one call of {@code onReply}, or of the line's {@code onFailure}. */
  void call(PeerMessage.Body body, long timeoutMs, BiConsumer<Greeting, PeerMessage.Body> onReply) {
    long id = ++call;
    deadlineMs = host.nowMs() + timeoutMs;
    PeerMessage request = new PeerMessage(self.greeting(peer.sightings()), body);
    host.network().call(peer.member, request, reply -> receive(id, reply, onReply), () -> fail(id));
  }

  void tick() {
    if (host.nowMs() >= deadlineMs) {
      fail(call);
    }
  }

  private void receive(long id, PeerMessage reply, BiConsumer<Greeting, PeerMessage.Body> onReply) {
    if (id != call) {
      return;
    }
    Greeting greeting = reply.greeting();
    complain(objectionTo(greeting));
    if (!complaint.isEmpty()) {
      fail(id);
      return;
    }
    end();
    peer.greeting = greeting;
    if (self.isSameCluster(greeting)) {
      self.compareWith(greeting);
    }
    onReply.accept(greeting, reply.body());
  }

  private String objectionTo(Greeting greeting) {
    Identity identity = self.identity();
    if (!self.hasSameMembers(greeting)) {
      return "was given other --peers than this node";
    }
    if (greeting.member() != peer.member) {
      return "is the same node as " + self.members().names().get(greeting.member());
    }
    boolean bothFormed = identity.isFormed() && greeting.cluster() != Identity.NONE;
    return bothFormed && greeting.cluster() != identity.cluster()
        ? "has the data folder of another cluster than this node"
        : "";
  }

  private void complain(String objection) {
    if (!objection.isEmpty() && !objection.equals(complaint)) {
      host.log()
          .accept(self.members().names().get(peer.member) + " " + objection + "; ignoring it");
    }
    complaint = objection;
  }

  private void fail(long id) {
    if (id == call) {
      end();
      peer.greeting = null;
      onFailure.run();
    }
  }

  private void end() {
    call++;
    deadlineMs = NEVER;
  }
}
