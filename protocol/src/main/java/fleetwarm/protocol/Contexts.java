package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;

/** The sealing contexts of the frames between clients and nodes. Others must not start alike. */
final class Contexts {
  private Contexts() {}

  static byte[] request() {
    return new byte[] {1};
  }

  static byte[] answerTo(byte[] requestFrame) {
    return new ByteWriter().u8(2).raw(Sealer.nonce(requestFrame)).toByteArray();
  }

  static byte[] segment() {
    return new byte[] {3};
  }
}
