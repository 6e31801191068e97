package fleetwarm.app.tiering;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.runtime.code.CodeWriter;

/**
 * What an entry's code chunk holds.
 *
 * @param revision how many earlier codes for the routine were given up for losing their bets; among
 *     variants, the later revision has seen more and is tried first
 */
public record Payload(int revision, Code code) {
  private static final int MAX_REVISION = 127;

  public byte[] write() {
    return new ByteWriter()
        .u8(Math.min(revision, MAX_REVISION))
        .raw(CodeWriter.write(code))
        .toByteArray();
  }

  public static Payload read(ByteReader in) {
    return new Payload(in.u8(), CodeReader.read(in));
  }

  /** Reads the revision alone. It never fails. */
  static int revision(ByteReader in) {
    return in.remaining() == 0 ? 0 : in.u8();
  }
}
