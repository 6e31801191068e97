package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Priority;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sealer;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells by a connection's first bytes whether it may pass a crowd. Any thread may call it.
 *
 * @param revoking the builds that a tool is revoking, whose polls are urgent meanwhile
 */
record Urgency(Sealer sealer, Supplier<Set<Hash>> revoking) {
  private static final String END_OF_HEAD = "\r\n\r\n";

  /** {@code followed} is the build of a poll. */
  record Verdict(boolean isUrgent, @Nullable Hash followed) {
    static final Verdict URGENT = new Verdict(true, null);
    static final Verdict PATIENT = new Verdict(false, null);
  }

  /** A proxy may drop the header, and 160ad050 sends none. To open a poll costs little. */
  Verdict of(byte[] first) {
    String start = new String(first, ISO_8859_1);
    if (!start.startsWith("POST " + Request.PATH) || start.contains(Limits.URGENT)) {
      return Verdict.URGENT;
    }
    int end = start.indexOf(END_OF_HEAD);
    return end < 0
        ? Verdict.PATIENT
        : open(Arrays.copyOfRange(first, end + END_OF_HEAD.length(), first.length));
  }

  private Verdict open(byte[] body) {
    try {
      Request request = new Incoming(sealer, body).request();
      Hash followed = request instanceof Request.Follow poll ? poll.fingerprint() : null;
      return new Verdict(Priority.isUrgent(request), followed);
    } catch (SealException | MalformedException notWholeOrNoRequest) {
      return Verdict.PATIENT;
    }
  }
}
