package fleetwarm.protocol;

/** Which requests may pass a crowd at a busy node. */
public final class Priority {
  private Priority() {}

  /** All but what a whole fleet sends at once after a fault, or can do without. */
  public static boolean isUrgent(Request request) {
    if (request instanceof Request.Follow follow) {
      return follow.cursor().position().length == 0 && !follow.state().equals(Census.REVOKED);
    } else if (request instanceof Request.Bid bid) {
      return bid.stance().isOfASeeder();
    } else if (request instanceof Request.Members members) {
      return members.step() != Request.Members.Move.ASK;
    }
    return !(request instanceof Request.Report
        || request instanceof Request.Measure
        || request instanceof Request.Nearest);
  }
}
