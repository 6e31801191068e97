package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Priority;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sealer;
import java.util.Arrays;

/** Tells by a connection's first bytes whether it may pass a crowd. Any thread may call it. */
record Urgency(Sealer sealer) {
  private static final String END_OF_HEAD = "\r\n\r\n";

  /** A proxy may drop the header, and 160ad050 sends none. To open a poll costs little. */
  boolean isIn(byte[] first) {
    String start = new String(first, ISO_8859_1);
    if (!start.startsWith("POST " + Request.PATH) || start.contains(Limits.URGENT)) {
      return true;
    }
    int end = start.indexOf(END_OF_HEAD);
    return end >= 0
        && opensAsUrgent(Arrays.copyOfRange(first, end + END_OF_HEAD.length(), first.length));
  }

  private boolean opensAsUrgent(byte[] body) {
    try {
      return Priority.isUrgent(new Incoming(sealer, body).request());
    } catch (SealException | MalformedException notWholeOrNoRequest) {
      return false;
    }
  }
}
