package fleetwarm.node.replica;

/**
 * A pull that got all that a peer had.
 *
 * @param ticket the last ticket that was drawn before it began
 * @param greeting what the peer said of itself with the end of its log
 */
record Round(long ticket, Greeting greeting) {
  Standing standing() {
    return greeting.standing();
  }
}
