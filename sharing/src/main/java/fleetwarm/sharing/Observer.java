package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import java.util.List;

/** What a runtime may want to hear, on the machine's thread, beyond installs and discards. */
public interface Observer<W> {
  /**
   * An entry is here for a routine that had none, and is neither wanted nor resting. This may
   * {@link Sharing#want} it. Keep the number rather than the name.
   */
  default void arrived(int number, String routine) {
    arrived(routine);
  }

  /** The same, for a runtime that knows its routines by name. */
  default void arrived(String routine) {}

  /**
   * Whether a routine counts as {@link #arrived} too if its entries were left out for lack of
   * memory. A runtime needs that if it wants no routine that it has not heard of.
   */
  default boolean hearsOfLeftEntries() {
    return false;
  }

  /** A new variant is here for a routine at rest. This may {@link Sharing#want} it. */
  default void arrivedAtRest(int number, int grade) {}

  /**
   * The build's code is revoked or the {@link Sharing} is closed, and no cached code goes in again.
   * It may be called many times. A runtime with routines at rest must first want or discard those.
   */
  default void revoked(Sharing<W> sharing) {
    sharing.dropRevokedCode();
  }

  /**
   * An entry was refused for these claims. If they are about values that each instance has for
   * itself, the compiler should stop folding them.
   */
  default void refuted(List<Claim<W>> claims) {}
}
