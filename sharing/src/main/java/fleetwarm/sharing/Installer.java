package fleetwarm.sharing;

/**
 * What a runtime does for one routine. Its methods may be called inside {@link
 * fleetwarm.claims.Fact#changed}. They must run no guest code, and must not call their slot.
 */
public interface Installer<W> {
  /**
   * What came of an attempt to install. After any but the first three, the next variant is tried.
   */
  enum Outcome {
    /** The code is in, and its bytes are dropped. */
    INSTALLED,
    /** The code is in. Its bytes stay while the budget allows, for {@link Slot.Loss#MAY_RETURN}. */
    INSTALLED_KEEP_BYTES,
    /** The same, and then the routine is put to {@link Slot#rest} if it can be. */
    RESTING,
    /** It cannot be linked yet. {@link Slot#fill} and {@link Sharing#retry} try it again. */
    LATER,
    /** The runtime will not have it. It is never tried again. */
    REFUSED,
    /** The runtime finds something false that has no claim. It is kept out as for a false claim. */
    REFUTED,
    /**
     * Its bytes make no sense. Throwing {@link fleetwarm.codec.MalformedException} says the same.
     */
    MALFORMED
  }

  /** Links and installs code whose claims all hold, and are watched. The routine has no other. */
  Outcome install(Candidate<W> candidate);

  /**
   * Takes the installed code out, so that it does not run past this point. Also called after {@link
   * Slot#lose}.
   */
  void discard();

  /**
   * Hears that code may be ready to go in. Returns true to have it checked in the current or the
   * next {@link Sharing#work}, or false to leave it until the runtime calls {@link Slot#fill}.
   */
  default boolean offered() {
    return true;
  }
}
