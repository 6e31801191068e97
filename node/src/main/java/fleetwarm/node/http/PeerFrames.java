package fleetwarm.node.http;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.protocol.Sealer;

/** Seals messages between nodes. A reply opens only as the reply to its own request. */
record PeerFrames(Sealer sealer) {
  static final String PATH = "/peer";

  // The contexts 1 to 3 are those of clients.
  private static final int REQUEST_CONTEXT = 4;
  private static final int REPLY_CONTEXT = 5;

  byte[] sealRequest(PeerMessage request) {
    return sealer.seal(0, new byte[] {REQUEST_CONTEXT}, request.encode());
  }

  PeerMessage openRequest(byte[] frame) {
    return PeerMessage.decode(sealer.open(new byte[] {REQUEST_CONTEXT}, frame));
  }

  /** Uses the key of the request, which the caller is sure to have. */
  byte[] sealReply(byte[] requestFrame, PeerMessage reply) {
    return sealer.seal(sealer.keyOf(requestFrame), replyContext(requestFrame), reply.encode());
  }

  PeerMessage openReply(byte[] requestFrame, byte[] frame) {
    return PeerMessage.decode(sealer.open(replyContext(requestFrame), frame));
  }

  private static byte[] replyContext(byte[] requestFrame) {
    return new ByteWriter().u8(REPLY_CONTEXT).raw(Sealer.nonce(requestFrame)).toByteArray();
  }
}
