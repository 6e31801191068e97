package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import java.util.List;

/** What a runtime may want to hear, on the machine's thread, beyond installs and discards. */
public interface Observer<W> {
  /**
   * A first entry is here for a routine that nobody wants yet. This may {@link Sharing#want} it.
   */
  default void arrived(String routine) {}

  /**
   * An entry was refused for these claims. If they are about values that each instance has for
   * itself, the compiler should stop folding them.
   */
  default void refuted(List<Claim<W>> claims) {}
}
