package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;

/**
 * The answer to a {@link Measurement}.
 *
 * @param handsOver whether the instance is to hand all shared code over to its own compilers
 */
public record Advice(boolean handsOver) implements Answer {
  static final int KIND = 41;

  @Override
  public void write(ByteWriter out) {
    Fields.writeFlag(out.u8(KIND), handsOver);
  }
}
