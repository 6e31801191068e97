package fleetwarm.claims;

/** Collects the facts on which the verdict of a {@link Claim#check} rests. */
public interface Watch {
  /** Has the claim checked again when {@code fact} next changes. */
  void on(Fact fact);
}
