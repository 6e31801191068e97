package fleetwarm.client.admin;

import java.io.IOException;

/** A retire did not succeed. */
public final class RetireException extends IOException {
  private static final long serialVersionUID = 1;

  /** What became of the build. */
  public enum Fate {
    /** It must stay. The message goes after its name. */
    SPARED,
    /** It stays, as some member did not take part. */
    UNTOUCHED,
    /** The members were asked for their votes, so it may be dropped, now or later. */
    IN_DOUBT
  }

  private final Fate fate;

  RetireException(Fate fate, String message) {
    super(message);
    this.fate = fate;
  }

  public Fate fate() {
    return fate;
  }
}
