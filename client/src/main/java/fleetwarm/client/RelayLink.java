package fleetwarm.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Relaying;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segments that a node has named from a relay, for as long as that is no loss. It times
 * only the waiting for bytes. It belongs to the follower's thread, but any may close it.
 *
 * <p>A herd makes relays pause, and would fill the nodes' links if it left them for that. So there
 * it takes a {@link Detour}, and returns once the relay answers again. Past a relay that answers
 * but lags, it takes a {@link Shortcut}.
 */
final class RelayLink {
  /** The relay works, but the node is dead or slow, and no other has its segments. */
  static final class NodeFailed extends IOException {
    private static final long serialVersionUID = 1;

    NodeFailed() {
      super("no node gives it the segments");
    }
  }

  private static final int HTTP_BAD_GATEWAY = 502;
  private static final int MOST_ADVICE_BYTES = 8_192;

  /** What a relay may cost an answer, beyond the time that its bytes would take at 1 Gbit/s. */
  private static final long ALLOWANCE_NS = 100_000_000;

  private static final long NS_PER_BYTE = 8;

  /** A relay shares itself among its instances, as a node's full link would among more. */
  private static final long SHARED_NS_PER_BYTE = 32 * NS_PER_BYTE;

  /** The time in which a relay says that it waits for the node is not its own, up to so much. */
  private static final long NODE_ALLOWANCE_NS = 175_000_000;

  /** To leave a relay because the nodes' links are full would fill them all the more. */
  private static final long HERD_ALLOWANCE_NS = 1_000_000_000;

  private static final int NODE_ROUND_TRIPS = 4;

  private static final long NODE_NS_PER_BYTE = 500;

  private static final int SHUN_MS = 60_000;

  /** A relay that has been late gets this much, and as long as the detour took. */
  private static final long LEAST_ALLOWANCE_NS = 10_000_000;

  /** In a row, with no segment between them. */
  private static final int MOST_PAUSES = 4;

  /** So many in a row are taken even if the node seems far, as a full link looks the same. */
  private static final int FEW_DETOURS = 8;

  private final Address address;
  private final Route route;
  private final Runnable meanwhile;
  private Shortcut shortcut = new Shortcut();
  private volatile @Nullable Socket socket;
  private volatile @Nullable String target;
  private volatile boolean isLookingUp;
  private @Nullable Connection connection;
  private long shunnedUntilNs = System.nanoTime();
  private volatile @Nullable Detour detour;
  private boolean hasSpentItsAllowance;
  private String untoldLookup = "";
  private boolean hasNoAddress;
  private boolean isPaused;
  private boolean hasMetAHerd;
  private boolean wasLeftAsLate;
  private int pauses;
  private int detours;
  private long mostDetours;
  private long roundTripNs;
  private long leftNs;
  private long nsPerByte;
  private long nodeLeftNs;
  private long nodeAllowanceNs;

  /** It runs {@code meanwhile} often in each long wait, on the thread that waits. */
  RelayLink(Address address, Resolver resolver, Runnable meanwhile) {
    this.meanwhile = meanwhile;
    this.address = address;
    route = new Route(resolver, address.host());
    target = Resolver.isLiteral(address.host()) ? address.host() : null;
  }

  /** A name is looked up on another thread, since that can hang. This waits briefly for it. */
  synchronized boolean isUsable() {
    if (Clock.msUntil(shunnedUntilNs) > 0) {
      return false;
    }
    if (target == null && !isLookingUp) {
      isLookingUp = true;
      Threads.start("relay", new Lookup());
      Threads.await(this, ALLOWANCE_NS / 2 / 1_000_000);
    }
    return target != null;
  }

  /**
   * The same links, in the order in which the relay's other instances ask too. So they share one
   * pack, even where the nodes' packs differ. Null if the relay is late, as only a node can tell
   * whether this is a herd.
   */
  @Nullable List<Link> order(List<Link> links) throws IOException {
    if (hasSpentItsAllowance) {
      return null;
    }
    leftNs = ALLOWANCE_NS;
    Connection open = connection != null ? connection : connect();
    try {
      return order(links, open);
    } catch (SocketTimeoutException late) {
      hasSpentItsAllowance = true;
      return null;
    }
  }

  private List<Link> order(List<Link> links, Connection open) throws IOException {
    open.get(address, Relaying.NODES_PATH, "Accept: text/plain");
    long deadlineNs = System.nanoTime() + leftNs;
    open.readHead(deadlineNs);
    byte[] names = new byte[(int) Math.max(0, Math.min(open.bodyLeft(), MOST_ADVICE_BYTES))];
    open.readSome(names, 0, names.length, deadlineNs);
    if (open.bodyLeft() != 0) {
      throw Frames.timeout();
    }
    List<Link> ordered = new ArrayList<>();
    List<Link> others = new ArrayList<>(links);
    for (String name : new String(names, UTF_8).split(",", -1)) {
      for (Link link : links) {
        if (link.place.exactly().toString().equals(name) && others.remove(link)) {
          ordered.add(link);
        }
      }
    }
    ordered.addAll(others);
    return ordered;
  }

  /** Call before the first segment of each answer. */
  void begin(boolean mayBeAHerd, long roundTripNs) {
    this.roundTripNs = roundTripNs;
    hasMetAHerd |= mayBeAHerd; // The next node may not have seen it yet.
    nodeAllowanceNs =
        (hasMetAHerd ? HERD_ALLOWANCE_NS : NODE_ALLOWANCE_NS) + NODE_ROUND_TRIPS * roundTripNs;
    leftNs = hasSpentItsAllowance ? LEAST_ALLOWANCE_NS : ALLOWANCE_NS;
    hasSpentItsAllowance = false;

    isPaused = false;
    // Each costs a round trip, which the node's own answer would not.
    mostDetours = Math.max(FEW_DETOURS, ALLOWANCE_NS / Math.max(1, roundTripNs));
    nodeLeftNs = nodeAllowanceNs;
    nsPerByte = hasMetAHerd ? SHARED_NS_PER_BYTE : NS_PER_BYTE;
  }

  /** Returns the response that holds the first of the segments, once its frame is whole. */
  Frames fetch(Link node, List<byte[]> nonces) throws IOException {
    if (isPaused && connection != null && connection.socket().hasInput()) {
      end();
      isPaused = false;
    }
    if (shortcut.isAhead() && !hasMetAHerd && ++detours > FEW_DETOURS) {
      throw new SocketTimeoutException("it is much slower than the node");
    }
    Frames direct = isPaused ? null : takeShortcutIfDue(node, nonces.get(0));
    if (direct != null) {
      return direct;
    }
    if (!isPaused) {
      Connection open = connection != null ? connection : connect();
      try {
        Frames frames = fetch(open, node, nonces);
        pauses = 0;
        detours = 0;
        return frames;
      } catch (SocketTimeoutException late) {
        if (!hasMetAHerd || nodeLeftNs <= 0) {
          throw late;
        }
        isPaused = true;
        pauses++;
        leftNs = LEAST_ALLOWANCE_NS;
      }
    }
    if (pauses > MOST_PAUSES || ++detours > mostDetours) {
      throw Frames.timeout();
    }
    long startNs = System.nanoTime();
    Frames frames = detourTo(node).fetch(nonces.get(0));
    leftNs = Math.min(ALLOWANCE_NS, leftNs + System.nanoTime() - startNs);
    return frames;
  }

  private Detour detourTo(Link node) throws IOException {
    Detour way = detour;
    detour = way = way != null ? way : new Detour(node, meanwhile);
    return way;
  }

  /** Null if the segment is still to come from the relay. */
  private @Nullable Frames takeShortcutIfDue(Link node, byte[] nonce) throws IOException {
    if (!shortcut.isDue(roundTripNs)) {
      return null;
    }
    Detour way = detourTo(node);
    long limitNs = shortcut.limitNs(roundTripNs);
    long startNs = System.nanoTime();
    try {
      Frames frames = way.fetch(nonce, startNs + limitNs);
      shortcut.askedTheNode(System.nanoTime() - startNs, /* hasCome= */ true);
      hangUp();
      return frames;
    } catch (NodeFailed noFaster) {
      shortcut.askedTheNode(limitNs, /* hasCome= */ false);
      way.close();
      detour = null;
      return null;
    }
  }

  /** The relay may still owe an answer. It starts afresh if it is asked again. */
  private void hangUp() {
    if (connection != null) {
      connection.socket().close();
      connection = null;
    }
    nodeLeftNs = nodeAllowanceNs;
  }

  private Frames fetch(Connection open, Link node, List<byte[]> nonces) throws IOException {
    String headers =
        (Relaying.NODE_HEADER + ": " + node.place.exactly() + "\r\n")
            + (Relaying.NEXT_HEADER + ": " + Relaying.next(nonces, 0));
    open.get(address, Relaying.PATH + Relaying.hex(nonces.get(0)), headers);
    long startNs = System.nanoTime();
    long status = open.readHead(startNs + leftNs);
    for (; status == Heartbeat.HTTP_STATUS; status = open.readHead(startNs + leftNs)) {
      long waitedNs = Math.min(System.nanoTime() - startNs, leftNs);
      nodeLeftNs -= waitedNs;
      shortcut.waitedForTheRelay(waitedNs);
      nsPerByte = SHARED_NS_PER_BYTE;
      if (nodeLeftNs <= 0) {
        throw new SocketTimeoutException("its download from the node is too slow");
      }
      Frames direct = takeShortcutIfDue(node, nonces.get(0));
      if (direct != null) {
        return direct;
      }
      meanwhile.run();
      startNs = System.nanoTime();
    }
    if (status == HTTP_BAD_GATEWAY) {
      throw new NodeFailed();
    } else if (status != Connection.HTTP_OK) {
      throw new IOException("it answers with HTTP status " + status);
    }
    long bytes = open.bodyLeft();
    Frames frames = new Frames(open);
    if (!frames.poll(startNs + leftNs) || frames.bodyLeft() != 0) {
      throw Frames.timeout();
    }
    shortcut.waitedForTheRelay(Math.min(System.nanoTime() - startNs, leftNs));
    shortcut.cameFromTheRelay(bytes);
    charge(startNs, nsPerByte * bytes);
    nodeLeftNs = Math.min(nodeAllowanceNs, nodeLeftNs + NODE_NS_PER_BYTE * bytes);
    return frames;
  }

  /** Whether the last segment came past the relay. */
  boolean isPaused() {
    return isPaused;
  }

  private Connection connect() throws IOException {
    Socket fresh = Sockets.current().tcp();
    socket = fresh;
    long startNs = System.nanoTime();
    fresh.connect(String.valueOf(target), address.port(), (int) (leftNs / 1_000_000) + 1);
    charge(startNs, 0);
    connection = new Connection(fresh);
    return connection;
  }

  /** Nothing is saved up, so a relay that hangs late costs no more than one that hangs at once. */
  private void charge(long startNs, long earnedNs) {
    leftNs = Math.min(ALLOWANCE_NS, Math.max(0, leftNs - (System.nanoTime() - startNs)) + earnedNs);
  }

  /** Leaves the relay alone for a while. Returns what happened, in words for the user. */
  String shun(Exception cause) {
    shunnedUntilNs = Clock.after(SHUN_MS);
    pauses = 0;
    detours = 0;
    shortcut = new Shortcut();
    wasLeftAsLate = cause instanceof SocketTimeoutException;
    if (!Resolver.isLiteral(address.host())) {
      route.failed(String.valueOf(target));
      target = null;
    }
    return inWords(cause);
  }

  /** Says once that the name has no address, until it has had one again. Else the empty string. */
  synchronized String takeLookupProblem() {
    String words = untoldLookup;
    untoldLookup = "";
    return words;
  }

  /** Has the relay forget a segment that did not open, which it cannot check for lack of a key. */
  void reportDamaged(byte[] nonce) throws IOException {
    if (connection != null && !isPaused) {
      connection.get(address, Relaying.PATH + Relaying.hex(nonce), Relaying.DAMAGED_HEADER + ": 1");
    }
  }

  private String inWords(Exception cause) {
    return "reading from the nodes, as the relay " + address + " failed: " + Route.describe(cause);
  }

  /**
   * The first of a herd learn of it only from a later answer. Returns whether that brings this one
   * back to the relay.
   */
  synchronized boolean returnsForAHerd() {
    boolean returns = wasLeftAsLate && !hasMetAHerd;
    hasMetAHerd = true;
    if (returns) {
      shunnedUntilNs = System.nanoTime();
      hasSpentItsAllowance = true;
    }
    return returns;
  }

  /** Call after the last segment of each answer. */
  void end() {
    close();
    connection = null;
    detour = null;
  }

  void close() {
    Socket open = socket;
    if (open != null) {
      open.close();
    }
    Detour way = detour;
    if (way != null) {
      way.close();
    }
  }

  private final class Lookup implements Runnable {
    @Override
    public void run() {
      String found = null;
      IOException failure = null;
      try {
        found = route.next(List.of());
      } catch (IOException unknown) {
        failure = unknown;
      }
      synchronized (RelayLink.this) {
        untoldLookup = failure == null || hasNoAddress ? "" : inWords(failure);
        hasNoAddress = failure != null;
        target = found;
        shunnedUntilNs = Clock.after(found == null ? SHUN_MS : 0);
        isLookingUp = false;
        RelayLink.this.notifyAll();
      }
    }
  }
}
