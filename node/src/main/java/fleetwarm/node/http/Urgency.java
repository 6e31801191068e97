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

  /** Of a longer request the door reads no more. */
  static final int FIRST_BYTES = 1_024;

  enum Kind {
    /** Probes, publishes, fetches and commands, which no fleet sends all at once. */
    URGENT,
    /** Starts, and long requests that are not marked, such as the publishes of 160ad050. */
    START,
    PATIENT
  }

  /** {@code followed} is the build of a poll. */
  record Verdict(Kind kind, @Nullable Hash followed) {}

  /** A proxy may drop the header, and 160ad050 sends none. To open a short request costs little. */
  Verdict of(byte[] first) {
    String start = new String(first, ISO_8859_1);
    if (!start.startsWith("POST " + Request.PATH)) {
      return new Verdict(Kind.URGENT, null);
    }
    int end = start.indexOf(END_OF_HEAD);
    Request request =
        end < 0 ? null : open(Arrays.copyOfRange(first, end + END_OF_HEAD.length(), first.length));
    if (request instanceof Request.Follow poll) {
      return new Verdict(Priority.isUrgent(poll) ? Kind.START : Kind.PATIENT, poll.fingerprint());
    } else if (start.contains(Limits.URGENT) || (request != null && Priority.isUrgent(request))) {
      return new Verdict(Kind.URGENT, null);
    }
    return new Verdict(first.length == FIRST_BYTES ? Kind.START : Kind.PATIENT, null);
  }

  private @Nullable Request open(byte[] body) {
    try {
      return new Incoming(sealer, body).request();
    } catch (SealException | MalformedException notWholeOrNoRequest) {
      return null;
    }
  }
}
