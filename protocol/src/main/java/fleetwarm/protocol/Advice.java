package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/** The answer to a {@link Measurement}. Its one flag is always clear, and is not heeded. */
public record Advice() implements Answer {
  static final int KIND = 41;

  static Advice read(ByteReader in) {
    var unused = Fields.readFlag(in);
    return new Advice();
  }

  @Override
  public void write(ByteWriter out) {
    Fields.writeFlag(out.u8(KIND), false);
  }
}
