package fleetwarm.node.http;

import static fleetwarm.node.http.Urgency.FIRST_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.protocol.Hash;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections on a thread of its own, and decides by their first bytes when each gets an
 * event loop. That costs a few system calls, so the kernel's queue stays short in a storm.
 *
 * <p>A peer goes to the peers' loop at once. A client's loop takes only a few new connections in
 * each of its rounds, so those that it has come first. The rest wait here, unanswered, since
 * silence is what slows a client that heeds no delay. One that hangs up costs nothing more. Urgent
 * callers have a line of their own, and so have starts. Of the patient ones the newest goes first:
 * it has yet to ask another node, and the oldest is about to give up. So it is with starts, once
 * their line is slow. Few of them go in while the kernel's queue is long, since a peer may stand in
 * it.
 */
public final class Door implements AutoCloseable {
  /** What an event loop does with a connection. */
  interface Host {
    /** Sets up the pipeline, which must first be given the bytes that were read here. */
    void prepare(NioSocketChannel socket, Admission.Place place, byte[] first);
  }

  /** The patient callers that a loop takes in one round. With 64, a storm has kept itself up. */
  static final int PER_ROUND = 16;

  /** The same for starts, and for urgent callers. */
  static final int STARTS_PER_ROUND = 64;

  /** A herd connects at once; the kernel caps this at {@code net.core.somaxconn}. */
  private static final int BACKLOG = 8_192;

  private static final int ACCEPTS = 32;
  private static final long SILENCE_NS = 10_000_000_000L;

  /** No client waits so long. One that was closed sooner would only call again. */
  private static final long LINE_NS = 15_000_000_000L;

  /** A start that has waited so long has asked other nodes too. */
  static final long HEDGED_NS = 400_000_000L;

  private static final long LOOK_MS = 250;

  private static final Comparator<Caller> BY_AGE = Comparator.comparingLong(each -> each.number);

  private record Loop(
      EventLoop events, Semaphore urgentRoom, Semaphore startRoom, Semaphore patientRoom) {
    Loop(EventLoop events) {
      this(
          events,
          new Semaphore(STARTS_PER_ROUND),
          new Semaphore(STARTS_PER_ROUND),
          new Semaphore(PER_ROUND));
    }
  }

  private final ServerSocketChannel listener;
  private final Selector selector;
  private final SelectionKey accepting;
  private final Admission admission;
  private final EventLoop peerLoop;
  private final List<Loop> loops = new ArrayList<>();
  private final Urgency urgency;
  private final Host host;
  private final Consumer<Throwable> onBug;
  private final Thread thread = new Thread(this::run, "door");
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(FIRST_BYTES);

  // The oldest first. Each caller is in one of them.
  private final NavigableSet<Caller> silent = new TreeSet<>(BY_AGE);
  private final NavigableSet<Caller> urgent = new TreeSet<>(BY_AGE);
  private final NavigableSet<Caller> starts = new TreeSet<>(BY_AGE);
  private final NavigableSet<Caller> patient = new TreeSet<>(BY_AGE);

  private long lookedNs = System.nanoTime();
  private long callers;
  private int nextLoop;
  private volatile boolean needsRoom;
  private volatile boolean closed;

  Door(
      InetSocketAddress address,
      Admission admission,
      EventLoopGroup clientLoops,
      EventLoop peerLoop,
      Urgency urgency,
      Host host,
      Consumer<Throwable> onBug)
      throws IOException {
    this.admission = admission;
    this.peerLoop = peerLoop;
    this.urgency = urgency;
    this.host = host;
    this.onBug = onBug;
    clientLoops.forEach(loop -> loops.add(new Loop((EventLoop) loop)));
    listener = bind(address);
    selector = Selector.open();
    accepting = listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    thread.setDaemon(true);
    thread.start();
  }

  private static ServerSocketChannel bind(InetSocketAddress address) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    try {
      return listener.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, BACKLOG);
    } catch (IOException | UnresolvedAddressException | UnsupportedAddressTypeException e) {
      listener.close();
      String where = address.getHostString() + ":" + address.getPort();
      String why = address.isUnresolved() ? "unknown host" : e.getMessage();
      throw new IOException("cannot listen on " + where + ": " + why, e);
    }
  }

  private void run() {
    try (listener;
        selector) {
      while (!closed) {
        try {
          takeTurn();
        } catch (IOException outOfFiles) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
        } catch (RuntimeException | Error e) {
          onBug.accept(e);
        }
      }
      Stream.of(silent, urgent, starts, patient).forEach(line -> closeOlder(line, -1));
    } catch (IOException e) {
      onBug.accept(e);
    }
  }

  private void takeTurn() throws IOException {
    accepting.interestOps(admission.isMakingRoom() ? 0 : SelectionKey.OP_ACCEPT);
    boolean isEmpty = silent.isEmpty() && !isAnyWaiting();
    selector.select(this::hear, isEmpty ? 0 : LOOK_MS);
    closeOlder(silent, SILENCE_NS);
    closeOlder(urgent, LINE_NS);
    closeOlder(starts, LINE_NS);
    closeOlder(patient, LINE_NS);
    hastenTheRevoked();
    boolean isBehind = acceptSome();
    letIn(isBehind ? 1 : Integer.MAX_VALUE);
    if (isBehind) {
      selector.wakeup(); // The queue may have held just so many.
    }
  }

  private static void closeOlder(NavigableSet<Caller> line, long ageNs) {
    while (!line.isEmpty() && System.nanoTime() - line.first().sinceNs > ageNs) {
      line.first().hangUp();
    }
  }

  /** A revocation must reach the instances that no loop has time for, too. */
  private void hastenTheRevoked() {
    if (System.nanoTime() - lookedNs >= TimeUnit.MILLISECONDS.toNanos(LOOK_MS)) {
      lookedNs = System.nanoTime();
      Set<Hash> builds = urgency.revoking().get();
      if (!builds.isEmpty()) {
        patient.removeIf(
            each -> each.followed != null && builds.contains(each.followed) && urgent.add(each));
      }
    }
  }

  private void hear(SelectionKey key) {
    if (key.attachment() instanceof Caller caller) {
      caller.read();
    }
  }

  /**
   * Returns whether more may be queued. It takes few at a time, as a closed socket keeps its file
   * until the next selection.
   */
  private boolean acceptSome() throws IOException {
    for (int count = 0; count < ACCEPTS; count++) {
      SocketChannel socket = admission.isMakingRoom() ? null : listener.accept();
      if (socket == null) {
        return false;
      }
      Admission.Place place = admission.admit();
      if (place == null) {
        socket.close();
      } else {
        new Caller(socket, place).enter();
      }
    }
    return true;
  }

  /** Each line has room of its own, since anybody can call itself urgent. */
  private void letIn(int mostPatient) {
    needsRoom = true; // Before the look at the loops, or their word could be lost.
    letIn(urgent, Loop::urgentRoom, Integer.MAX_VALUE);
    boolean isSlow = !starts.isEmpty() && System.nanoTime() - starts.first().sinceNs > HEDGED_NS;
    letIn(isSlow ? starts.descendingSet() : starts, Loop::startRoom, Integer.MAX_VALUE);
    letIn(patient.descendingSet(), Loop::patientRoom, mostPatient);
    needsRoom = isAnyWaiting();
  }

  private boolean isAnyWaiting() {
    return !urgent.isEmpty() || !starts.isEmpty() || !patient.isEmpty();
  }

  private void letIn(NavigableSet<Caller> line, Function<Loop, Semaphore> roomOf, int most) {
    for (int left = most, full = 0; left > 0 && full < loops.size() && !line.isEmpty(); ) {
      nextLoop = (nextLoop + 1) % loops.size();
      Semaphore room = roomOf.apply(loops.get(nextLoop));
      if (room.tryAcquire()) {
        line.first().moveTo(loops.get(nextLoop).events(), () -> giveBack(room));
        left--;
        full = 0;
      } else {
        full++;
      }
    }
  }

  private void giveBack(Semaphore room) {
    room.release();
    if (needsRoom) {
      selector.wakeup();
    }
  }

  /** Close it before the loops, or they complain of connections that come meanwhile. */
  @Override
  public void close() {
    closed = true;
    selector.wakeup();
    try {
      thread.join(1_000);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A connection that has no event loop yet. */
  private final class Caller {
    final long number = ++callers;
    final long sinceNs = System.nanoTime();

    @Nullable Hash followed;

    private final SocketChannel socket;
    private final Admission.Place place;
    private byte[] first = new byte[0];
    private @Nullable SelectionKey key;
    private boolean isWaiting = true;

    Caller(SocketChannel socket, Admission.Place place) {
      this.socket = socket;
      this.place = place;
    }

    void enter() {
      silent.add(this);
      place.hangUp = this::hangUp;
      try {
        socket.configureBlocking(false);
        read();
        if (isWaiting) {
          int interest = first.length < FIRST_BYTES ? SelectionKey.OP_READ : 0;
          key = socket.register(selector, interest, this);
        }
      } catch (IOException broken) {
        hangUp();
      }
    }

    /** Of a long request it takes the start, and then cannot see a hang-up. */
    void read() {
      int before = first.length;
      try {
        int count = socket.read(buffer.clear().limit(FIRST_BYTES - first.length));
        if (count < 0) {
          throw new EOFException();
        }
        first = Arrays.copyOf(first, first.length + count);
        buffer.get(0, first, first.length - count, count);
      } catch (IOException gone) {
        hangUp();
        return;
      }
      if (key != null && first.length == FIRST_BYTES) {
        key.interestOps(0);
      }
      if (first.length > before && (before == 0 || patient.contains(this))) {
        joinLine();
      }
    }

    /** Its next bytes may still show that a patient caller is urgent. */
    private void joinLine() {
      silent.remove(this);
      if (new String(first, ISO_8859_1).startsWith("POST " + PeerFrames.PATH)) {
        moveTo(peerLoop, () -> {});
        return;
      }
      Urgency.Verdict verdict = urgency.of(first);
      followed = verdict.followed();
      if (verdict.kind() != Urgency.Kind.PATIENT) {
        patient.remove(this);
        (verdict.kind() == Urgency.Kind.START ? starts : urgent).add(this);
      } else if (patient.add(this)) {
        read(); // If it has given up in the kernel's queue, that shows behind its request.
      }
    }

    /** {@code nextRound} runs once the loop has also served the connections that it had. */
    void moveTo(EventLoop loop, Runnable nextRound) {
      leaveLines();
      NioSocketChannel channel = new NioSocketChannel(socket);
      host.prepare(channel, place, first);
      place.hangUp = () -> closeOnItsLoop(channel);
      var unused = channel.closeFuture().addListener(done -> givePlaceBack());
      unused = loop.register(channel).addListener(done -> defer(nextRound, loop));
    }

    private static void closeOnItsLoop(Channel channel) {
      var unused = channel.close();
    }

    private static void defer(Runnable task, EventLoop loop) {
      var unused = loop.schedule(task, 0, TimeUnit.NANOSECONDS);
    }

    private void givePlaceBack() {
      if (place.leave()) {
        selector.wakeup();
      }
    }

    void hangUp() {
      leaveLines();
      try {
        socket.close();
      } catch (IOException alreadyGone) {
        // Its file is free all the same.
      }
      givePlaceBack();
    }

    private void leaveLines() {
      isWaiting = false;
      silent.remove(this);
      urgent.remove(this);
      starts.remove(this);
      patient.remove(this);
      if (key != null) {
        key.cancel();
      }
    }
  }
}
