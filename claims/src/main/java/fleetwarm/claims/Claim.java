package fleetwarm.claims;

import fleetwarm.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One assumption of compiled code about a world {@code W}: a kind, a subject and an expected value,
 * in a form that means the same in every process. Claims with equal bytes are equal.
 */
public abstract class Claim<W> {
  private volatile byte @Nullable [] encoded;
  private int hash;

  /**
   * Says how this claim stands now, and names to {@code watch} every fact whose change could alter
   * that. It must have no effect that a guest can see, and must not call the ledger. A claim that
   * has held and stops holding counts as broken, whatever it answers.
   */
  public abstract Verdict check(W world, Watch watch);

  /** Writes a byte for the kind, then the subject and the expected value. */
  protected abstract void write(ByteWriter out);

  /** What is claimed, in words. */
  public abstract String describe();

  /** What this process has in the claim's place, in words. */
  public abstract String observed(W world);

  /** The claim's bytes. The caller must not change them. */
  public final byte[] encoded() {
    byte[] bytes = encoded;
    if (bytes == null) {
      ByteWriter out = new ByteWriter();
      write(out);
      bytes = out.toByteArray();
      encoded = bytes;
    }
    return bytes;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Claim<?> claim && Arrays.equals(encoded(), claim.encoded()));
  }

  /** Well mixed, and the same in every process: parts are cut by it. */
  @Override
  public final int hashCode() {
    int known = hash;
    if (known == 0) {
      long mixed = 0;
      for (byte next : encoded()) {
        mixed = (mixed + next + 1) * 0x9E3779B97F4A7C15L;
      }
      known = (int) (mixed >>> 32);
      hash = known;
    }
    return known;
  }

  @Override
  public String toString() {
    return describe();
  }
}
