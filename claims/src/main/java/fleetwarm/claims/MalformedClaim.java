package fleetwarm.claims;

import fleetwarm.codec.ByteWriter;

/** Stands in for a claim or part that could not be read or checked, and says why. */
final class MalformedClaim<W> extends Claim<W> {
  private final String cause;

  MalformedClaim(RuntimeException cause) {
    this.cause = cause.toString();
  }

  @Override
  public Verdict check(W world, Watch watch) {
    return Verdict.BROKEN;
  }

  @Override
  protected void write(ByteWriter out) {
    out.string(cause);
  }

  @Override
  public String describe() {
    return "a claim that this process cannot read or check";
  }

  @Override
  public String observed(W world) {
    return cause;
  }
}
