package fleetwarm.hotspot.capture;

/** A compile gives no entry. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  /** Why, in a word for statistics. */
  public enum Reason {
    PRIVATE,
    GENERATED,
    LAMBDA_FORM,
    OBJECT,
    ADDRESS,
    INTRINSIC,
    LOOP,
    RECURSION,
    UNTRACED
  }

  public final Reason reason;

  /**
   * Whether compiling the method again may give an entry, as C2 has been steered away from this.
   */
  public final boolean mended;

  /** The details hold no private value. */
  Refusal(Reason reason, String details, boolean mended) {
    super(details, null, false, false);
    this.reason = reason;
    this.mended = mended;
  }

  Refusal(Reason reason, String details) {
    this(reason, details, false);
  }
}
