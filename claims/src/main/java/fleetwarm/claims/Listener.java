package fleetwarm.claims;

/**
 * Hears of a ticket's verdict changing after it was submitted.
 *
 * <p>Calls come on the guest thread, inside {@link Fact#changed}, one at a time and never nested.
 * All tickets that a change breaks hear of it before any that it lets in. A listener may submit and
 * release tickets, but must run no guest code.
 */
public interface Listener {
  /** The last waiting claim has come true: the code may go in. */
  void holds();

  /**
   * A claim has broken: the code must go, or never go in. This is the last call, unless the stack
   * or the heap runs out in it: then it is made again.
   */
  void broken();
}
