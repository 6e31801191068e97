package fleetwarm.node.http;

import fleetwarm.node.replica.PeerMessage;
import fleetwarm.protocol.Conversation;
import fleetwarm.protocol.Sealer;

/** Seals messages between nodes. A reply opens only as the reply to its own request. */
record PeerFrames(Sealer sealer) {
  static final String PATH = "/peer";

  byte[] sealRequest(int key, PeerMessage request) {
    return Conversation.PEERS.sealQuestion(sealer, key, request.encode());
  }

  PeerMessage openRequest(byte[] frame) {
    return PeerMessage.decode(Conversation.PEERS.openQuestion(sealer, frame));
  }

  byte[] sealReply(byte[] requestFrame, PeerMessage reply) {
    return Conversation.PEERS.sealAnswer(sealer, requestFrame, reply.encode());
  }

  PeerMessage openReply(byte[] requestFrame, byte[] frame) {
    return PeerMessage.decode(Conversation.PEERS.openAnswer(sealer, requestFrame, frame));
  }
}
