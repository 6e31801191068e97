package fleetwarm.node.replica;

import fleetwarm.protocol.Limits;

/**
 * How a node comes back.
 *
 * @param quarantineMs how long after its start a node waits before it begins the rounds that count
 *     for catching up. It outlasts any publish attempt that the previous run acknowledged, so by
 *     then every such attempt has either failed or reached its other nodes.
 * @param acceptLoss whether a node that lost data may settle for what all the others have left
 */
public record Policy(long quarantineMs, boolean acceptLoss) {
  /** The quarantine has a quarter to spare, for clocks that run at different rates. */
  public static Policy standard(boolean acceptLoss) {
    return new Policy(Limits.ATTEMPT_MS * 5L / 4, acceptLoss);
  }
}
