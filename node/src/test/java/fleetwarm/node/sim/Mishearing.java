package fleetwarm.node.sim;

import fleetwarm.node.replica.Greeting;
import fleetwarm.node.replica.Incarnations;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import fleetwarm.node.replica.Standing;
import java.util.Collections;
import java.util.List;

/** Plants bugs in the real replica, by changing what it hears from its peers. */
final class Mishearing {
  private Mishearing() {}

  static PeerMessage of(Bug bug, PeerMessage message, SimNode hearer) {
    Greeting said = message.greeting();
    if (bug == Bug.READ_THROUGH_A_REPLACED_TWIN && hearer.serves()) {
      int members = said.incarnations().known().size();
      Incarnations none =
          new Incarnations(said.incarnations().own(), Collections.nCopies(members, 0L));
      return with(message, said.standing(), none);
    }
    if (bug == Bug.VOUCH_FROM_AN_OLD_DISK && said.standing() == Standing.UNCONFIRMED) {
      return with(message, Standing.READY, said.incarnations());
    }
    return message;
  }

  static PeerMessage ofReply(Bug bug, PeerMessage request, PeerMessage reply, SimNode hearer) {
    if (bug == Bug.SKIP_CATCH_UP
        && !hearer.serves()
        && request.body() instanceof ReadLog read
        && reply.body() instanceof LogPage) {
      return new PeerMessage(reply.greeting(), new LogPage(List.of(), read.after(), true));
    }
    return of(bug, reply, hearer);
  }

  private static PeerMessage with(
      PeerMessage message, Standing standing, Incarnations incarnations) {
    Greeting said = message.greeting();
    return new PeerMessage(
        new Greeting(
            said.membersDigest(),
            said.member(),
            said.cluster(),
            said.pledge(),
            standing,
            incarnations,
            said.sightings(),
            said.interests(),
            said.roster()),
        message.body());
  }
}
