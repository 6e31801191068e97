package fleetwarm.protocol;

/**
 * How a node holds a poll for longer than {@link Limits#FOLLOW_WAIT_MS}: it sends an interim HTTP
 * response that often, each time that a majority has promptly confirmed that there is nothing new.
 * A follower that misses one asks another node. It is not sealed, since all that it can do is to
 * keep a follower waiting, and only until the wait that the follower named is over.
 */
public final class Heartbeat {
  public static final int HTTP_STATUS = 102;
  public static final String RESPONSE = "HTTP/1.1 " + HTTP_STATUS + " Processing\r\n\r\n";

  /**
   * A caller that accepts this type gets the heartbeats and the answer as the body of one response
   * with status 200, the <em>envelope</em>. Proxies pass that on, where many lose interim
   * responses.
   */
  public static final String ENVELOPE_TYPE = "application/http";

  public static final int INTERVAL_MS = Limits.FOLLOW_WAIT_MS;

  /** The longest wait that a poll may name. */
  public static final int LONGEST_WAIT_MS = 20_000;

  /** A feed that has brought nothing in so many polls is probably idle. */
  public static final int QUIET_POLLS = 4;

  private Heartbeat() {}

  /**
   * The wait for a follower to name. The short ones after news bring its bookmark and its count of
   * the crowd up to date.
   */
  public static int waitMsAfter(int emptyAnswers) {
    return emptyAnswers < QUIET_POLLS ? Limits.FOLLOW_WAIT_MS : LONGEST_WAIT_MS;
  }

  /** How many may come before the answer to a request. */
  public static int mostFor(Request request) {
    return request instanceof Request.Follow follow && follow.waitMs() > INTERVAL_MS
        ? follow.waitMs() / INTERVAL_MS + 2
        : 0;
  }
}
