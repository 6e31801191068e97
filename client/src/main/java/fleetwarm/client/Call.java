package fleetwarm.client;

import fleetwarm.client.Exchange.Stage;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Priority;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.Sender;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One request to one address, with one deadline. It runs on its link's thread and puts itself in
 * its owner's queue when it ends, or falls silent in a race. Any thread may abort it.
 *
 * <p>Silence is judged by the socket's own timeout and not by the owner's clock. An answer that
 * lies in the kernel's buffer while this process waits for a core is therefore no silence. Nor does
 * the time that it takes this process to start a thread or to seal count against the deadline.
 */
public final class Call implements Runnable {
  private static final String TOO_OLD =
      "it runs 0.5 or an earlier release; upgrade it to 0.6 first";

  /** The patience of a call that is in no race, and so reads even a large answer by itself. */
  static final int UNRACED = Integer.MAX_VALUE;

  /** However patient the owner is with a node that has the request. */
  private static final int CONNECT_MS = 3_000;

  public final Link link;
  final Request request;

  private final int silenceMs;
  private final Queue<Call> events;
  private final List<String> tried = new ArrayList<>();
  private volatile long deadlineNs;
  private volatile long readyNs = System.nanoTime();
  private volatile boolean queued;
  private volatile boolean lookingUp;
  private volatile boolean sealing;
  private volatile boolean finished;
  private volatile Stage stage = Stage.WAITING;
  private volatile String problem = "no answer in time";
  private @Nullable Socket socket;
  private boolean aborted;
  private int heartbeatsLeft;
  private volatile long heldNs;
  private volatile int delayMs;
  private long sentNs;
  private @Nullable String target;
  private @Nullable Connection connection;
  private @Nullable Outgoing outgoing;
  private @Nullable Frames frames;
  private @Nullable Answer answer;
  private volatile @Nullable Sender sender;

  /** A call that reports silence after {@code silenceMs}, and keeps waiting. */
  Call(Link link, Request request, long deadlineNs, int silenceMs, Queue<Call> events) {
    this.link = link;
    this.request = request;
    this.deadlineNs = deadlineNs;
    this.silenceMs = silenceMs;
    this.events = events;
    heartbeatsLeft = Heartbeat.mostFor(request);
    link.latest = this;
  }

  /**
   * Sends the request on the link's kept connection, on the caller's thread, and waits {@code
   * silenceMs} for the response to start. Either way the call must still be run.
   */
  boolean startOnKeptConnection() {
    Connection kept = link.takeIdle();
    try {
      return kept != null && send(kept);
    } catch (IOException closedMeanwhile) {
      closeConnection();
      return false;
    } catch (MalformedException | SealException metAgainWhenRun) {
      return true;
    } finally {
      readyNs = System.nanoTime();
    }
  }

  /** Whether {@link #startOnKeptConnection} got the request out. Ask before the call is run. */
  boolean isSent() {
    return connection != null;
  }

  /** How long heartbeats kept {@link #startOnKeptConnection} waiting, which is no delay. */
  long heldNs() {
    return heldNs;
  }

  /** How long the node has asked to be left alone. */
  int delayMs() {
    return delayMs;
  }

  /** Notes that the call has to wait for an earlier one on its link. */
  void markQueued() {
    queued = true;
  }

  @Override
  public void run() {
    if (!queued) {
      excuseSince(readyNs);
    }
    queued = false;
    Stage outcome = Stage.FAILED;
    try {
      exchangeWithAnyTarget();
      link.network.markAnswered();
      outcome = Stage.ANSWERED;
    } catch (IOException | MalformedException | SealException e) {
      fail(e);
    } catch (RuntimeException | Error e) {
      link.network.meters.failures.incrementAndGet();
      abort();
      note(e.toString());
    } finally {
      end(outcome);
    }
  }

  private void end(Stage outcome) {
    finished = true;
    tell(outcome);
  }

  void tell(Stage next) {
    stage = next;
    if (next != Stage.SILENT || silenceMs != UNRACED) {
      events.add(this);
    }
  }

  /** It is up to date even if a full heap has kept the call out of the queue. */
  Stage stage() {
    return !finished && (lookingUp || queued) ? Stage.BLOCKED : stage;
  }

  /** Null unless it has succeeded, and while a large answer is left to the owner of a race. */
  public @Nullable Answer answer() {
    return stage == Stage.ANSWERED ? answer : null;
  }

  /** After {@link Stage#ANSWERED}: whether the node has no room to keep this client. */
  boolean isNodeFull() {
    return Objects.requireNonNull(connection).isNodeFull();
  }

  boolean takesVariants() {
    return outgoing != null && outgoing.takesVariants();
  }

  /** After {@link Stage#ANSWERED}: what is lacking of the response. */
  long bodyLeft() {
    return frames == null ? 0 : frames.bodyLeft();
  }

  /** The rest of the response. After {@link Stage#ANSWERED} it belongs to the owner's thread. */
  Frames frames() {
    return Objects.requireNonNull(frames);
  }

  /** Takes the response's first frame, which is whole. As the first it fills its buffer. */
  void openAnswer() throws IOException {
    Answer opened = Objects.requireNonNull(outgoing).openAnswer(frames().take());
    Sender told = outgoing.sender();
    if (told == null) {
      throw new IOException(TOO_OLD);
    }
    admit(told);
    answer = opened;
    if (answer instanceof Answer.Refused refused) {
      note(refused.message());
    }
    if (!(answer instanceof Answer.Segments head) || head.nonces().isEmpty()) {
      release();
    }
  }

  /** Any node may say how it stands. Every other answer counts only from the client's cluster. */
  private void admit(Sender told) throws IOException {
    sender = told;
    Bearings bearings = link.network.bearings;
    bearings.heard(bearings.reached(link.place, link.target), told, System.nanoTime());
    if (!(request instanceof Request.Members
        || request instanceof Request.Status
        || request instanceof Request.StatusPage)) {
      String objection = link.network.directory.objectionTo(told);
      if (!objection.isEmpty()) {
        throw new IOException(objection);
      }
    }
  }

  /** Whose the answer is, once that is open. */
  public @Nullable Sender sender() {
    return sender;
  }

  /** Takes a later frame, or one from a relay. The segment is valid until the next is read. */
  Segment openSegment(byte[] nonce, Frames from) {
    int length = from.length();
    return Objects.requireNonNull(outgoing).openSegmentInPlace(nonce, from.take(), length);
  }

  /** Hands the connection back to the link, once the whole response was read. */
  void release() {
    Connection used = Objects.requireNonNull(connection);
    if (used.bodyLeft() > 0) {
      throw new MalformedException("the answer is longer than its frames");
    }
    synchronized (this) {
      socket = null;
    }
    frames = null; // The link remembers its latest call.
    link.keepIdle(used);
  }

  /** Ends the call, and counts and notes why unless its owner gave it up. */
  void fail(Exception cause) {
    if (!abort()) {
      if (!(cause instanceof SocketTimeoutException)) {
        link.network.markAnswered();
      }
      if (!(cause instanceof IOException)) {
        link.network.meters.malformed.incrementAndGet();
      }
      note(Route.describe(cause));
      if (sender == null) {
        link.network.bearings.failed(link.place);
      }
    }
  }

  /** Ends the call wherever it is. Returns whether that had happened already. */
  synchronized boolean abort() {
    boolean before = aborted;
    aborted = true;
    if (socket != null) {
      socket.close();
    }
    return before;
  }

  /** Ends a call that will never run. */
  void drop() {
    abort();
    end(Stage.FAILED);
  }

  /** Why there is no useful answer, in words for the user. */
  public String problem() {
    return link.address + ": " + (lookingUp ? "the name lookup hangs" : problem);
  }

  /** A node that has opened a request says 400 only to one that it cannot read. */
  public static boolean isOfAnEarlierRelease(String problem) {
    return problem.endsWith("HTTP status 400");
  }

  boolean sealing() {
    return sealing;
  }

  boolean finished() {
    return finished;
  }

  boolean overdue() {
    return !finished && Clock.msUntil(deadlineNs) == 0;
  }

  /** Goes through the addresses of a name, for as long as they fail in time. */
  private void exchangeWithAnyTarget() throws IOException {
    while (true) {
      try {
        exchange();
        link.route.worked(link.target);
        return;
      } catch (IOException | MalformedException | SealException e) {
        if (!turnToNextTarget()) {
          throw e;
        }
      }
    }
  }

  private boolean turnToNextTarget() {
    if (!hasName() || (target == null && connection == null)) {
      return false;
    }
    link.route.failed(link.target);
    tried.add(link.target);
    if (isAborted() || overdue()) {
      return false;
    }
    closeConnection();
    try {
      target = lookUp();
      return target != null;
    } catch (IOException lessTelling) {
      return false;
    }
  }

  private boolean hasName() {
    return !Resolver.isLiteral(link.address.host());
  }

  synchronized boolean isAborted() {
    return aborted;
  }

  private @Nullable String lookUp() throws IOException {
    lookingUp = true;
    try {
      return link.nextTarget(this, tried);
    } finally {
      lookingUp = false;
    }
  }

  private void exchange() throws IOException {
    for (int keysLeft = link.network.sealer().keys(); ; ) {
      Connection current = connectAndSend();
      while (takeHeartbeat(current)) {
        // These came too late: the owner has turned to other nodes, and the deadline stands.
      }
      long status = current.readHead(deadlineNs);
      if (status == Connection.HTTP_OK) {
        delayMs = current.delayMs();
        link.answered(link.network.meters.nowNs() - sentNs);
        frames = new Frames(current);
        readAnswerUnlessLarge();
        return;
      }
      if (status != Connection.HTTP_UNAUTHORIZED) {
        throw new IOException("it answers with HTTP status " + status);
      }
      link.key = (link.key + 1) % link.network.sealer().keys();
      if (--keysLeft == 0) {
        throw new IOException("it has another fleet key or format version");
      }
      closeConnection();
    }
  }

  private void readAnswerUnlessLarge() throws IOException {
    if (silenceMs != UNRACED
        && frames().pollLength(deadlineNs)
        && frames().length() > Connection.PEEK_BYTES) {
      return;
    } else if (!frames().poll(deadlineNs)) {
      throw Frames.timeout();
    }
    openAnswer();
  }

  /** A kept connection that turns out to be closed says nothing about the node: try a new one. */
  private Connection connectAndSend() throws IOException {
    Connection kept = connection != null ? connection : link.takeIdle();
    if (kept != null) {
      try {
        if (connection == null && !send(kept)) {
          tell(Stage.SILENT);
        }
        kept.awaitResponse(deadlineNs);
        return kept;
      } catch (IOException closedMeanwhile) {
        closeConnection();
      }
    }
    Connection fresh = connect();
    if (!send(fresh)) {
      tell(Stage.SILENT);
      fresh.awaitResponse(deadlineNs); // A few bytes of a large answer must not win the race.
    }
    return fresh;
  }

  private Connection connect() throws IOException {
    Socket first = own(Sockets.current().tcp());
    link.network.markAsked();
    target = Objects.requireNonNull(target != null ? target : lookUp());
    if (link.isSplit && (silenceMs != UNRACED || link.isOfAnInquiry)) {
      target = null;
      throw new IOException("its hosts are asked one by one from now on");
    }
    link.target = target;
    try {
      long startNs = System.nanoTime();
      Connection made = connect(first, link.target, Math.min(silenceMs, connectMs()));
      link.network.meters.addRoundTrip(System.nanoTime() - startNs);
      return made;
    } catch (SocketTimeoutException silence) {
      // A connect that timed out has spent its socket.
      if (silenceMs >= CONNECT_MS) {
        throw silence;
      }
      tell(Stage.SILENT);
      return connect(own(Sockets.current().tcp()), link.target, connectMs());
    }
  }

  /** A name may have another address, for which half of the time is left. */
  private int connectMs() {
    int leftMs = Clock.msUntil(deadlineNs);
    return Math.min(CONNECT_MS, hasName() && link.place.host == null ? leftMs / 2 : leftMs);
  }

  private Connection connect(Socket socket, String target, int timeoutMs) throws IOException {
    if (timeoutMs == 0) {
      throw new SocketTimeoutException("no connection in time");
    }
    socket.connect(target, link.address.port(), timeoutMs);
    return new Connection(socket);
  }

  /** Returns whether the response started within {@code silenceMs}. */
  private boolean send(Connection chosen) throws IOException {
    own(chosen.socket());
    connection = chosen;
    long startNs = System.nanoTime();
    sealing = true;
    try {
      outgoing = new Outgoing(link.network.sealer(), link.key, request);
    } finally {
      excuseSince(startNs);
      sealing = false;
    }
    link.network.markAsked();
    sentNs = link.network.meters.nowNs();
    chosen.post(
        link.address,
        link.query,
        link.network.isOfATool || Priority.isUrgent(request),
        outgoing.body());
    HeartbeatLag lag = new HeartbeatLag();
    for (long sinceNs = System.nanoTime();
        chosen.awaitResponse(Clock.earlier(Clock.after(silenceMs - lag.excessMs()), deadlineNs));
        sinceNs = System.nanoTime()) {
      if (!takeHeartbeat(chosen)) {
        return true;
      }
      link.network.markAnswered();
      long gapNs = System.nanoTime() - sinceNs;
      heldNs += gapNs;
      lag.noteGap(gapNs / 1_000_000);
      excuseSince(sinceNs);
    }
    return false;
  }

  private boolean takeHeartbeat(Connection from) throws IOException {
    boolean taken = heartbeatsLeft > 0 && from.takeHeartbeat(deadlineNs);
    heartbeatsLeft -= taken ? 1 : 0;
    return taken;
  }

  private synchronized Socket own(Socket next) throws IOException {
    if (socket != null && !socket.equals(next)) {
      socket.close();
    }
    socket = next;
    if (aborted) {
      next.close();
      throw new IOException("the call was given up");
    }
    return next;
  }

  private synchronized void excuseSince(long startNs) {
    deadlineNs += System.nanoTime() - startNs;
  }

  private void closeConnection() {
    if (connection != null) {
      connection.socket().close();
      connection = null;
    }
  }

  private void note(String cause) {
    problem = cause;
    if (!link.isOfAnInquiry && !link.isSplit) {
      link.network.meters.problem = problem();
    }
  }
}
