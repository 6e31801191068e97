package fleetwarm.protocol;

/**
 * The headers by which a client and a node find out whether a proxy stands between them. Without
 * one, a reset of the connection shows that the client has ended.
 */
public final class Origin {
  /** In a request: the address and port of the client's own socket, with a space between. */
  public static final String HEADER = "fleetwarm-from";

  /** In an answer: the request came from another port than that. */
  public static final String PROXIED_HEADER = "fleetwarm-proxied";

  private Origin() {}
}
