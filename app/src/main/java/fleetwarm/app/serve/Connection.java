package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. It reads no further while a response is unsent, so a client that does
 * not read holds one response and one buffer of input at most.
 */
final class Connection {
  /** For a request to arrive whole after its first byte, or for more of a response to be taken. */
  static final long TRANSFER_LIMIT_NS = 10_000_000_000L;

  /** Longer than load balancers keep an idle connection, so that they are the ones to close it. */
  static final long IDLE_LIMIT_NS = 620_000_000_000L;

  /** Enough for the largest request, and no endless turn for a client that never pauses. */
  private static final int MAX_READS_A_TURN = 64;

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);

  private final SocketChannel channel;
  private final SelectionKey key;
  private final Endpoints endpoints;
  private final BusyClock busy;
  private final Backlog backlog;

  /** The request that is arriving. */
  private @Nullable RequestParser parser;

  /** A request that is whole, and that the endpoints hold back. */
  private @Nullable Request heldBack;

  private @Nullable Unsent unsent;

  /** Input that came behind the request whose response is unsent. */
  private @Nullable ByteBuffer unparsed;

  private long answered;
  private boolean closing;
  private long deadlineNs = System.nanoTime() + IDLE_LIMIT_NS;

  /** When the last turn ended, by the busy clock. */
  private long servedNs;

  Connection(SelectionKey key, Endpoints endpoints, BusyClock busy, Backlog backlog) {
    this.backlog = backlog;
    this.channel = (SocketChannel) key.channel();
    this.key = key;
    this.endpoints = endpoints;
    this.busy = busy;
  }

  /** For a socket that has turned out to be ready: the time spent on others is not its fault. */
  void excuseItsWait() {
    deadlineNs += busy.keptWaitingNs(servedNs);
  }

  /**
   * Does what the socket is ready for.
   *
   * @param scratch a heap buffer that all connections share
   * @param keepOpen false once the server is stopping
   */
  void onReady(ByteBuffer scratch, boolean keepOpen) throws IOException {
    // The next turn may come only after every other client's request, so take all that is there.
    int reads = 1;
    while (transfer(scratch, keepOpen) && reads < MAX_READS_A_TURN) {
      reads++;
    }
    servedNs = busy.nowNs();
  }

  /** Writes or reads once. Returns true if more of the same request may be waiting. */
  private boolean transfer(ByteBuffer scratch, boolean keepOpen) throws IOException {
    ByteBuffer input;
    if (heldBack != null) {
      answer(heldBack, keepOpen);
      input = unparsed;
    } else if (unsent != null) {
      write(unsent);
      input = unparsed;
    } else if (channel.read(scratch.clear()) < 0) {
      close();
      return false;
    } else {
      input = scratch.flip();
    }
    boolean any = input != null && input.hasRemaining();
    long answeredBefore = answered;
    while (input != null
        && input.hasRemaining()
        && unsent == null
        && heldBack == null
        && !closing) {
      consume(input, keepOpen);
    }
    unparsed =
        input == null || !input.hasRemaining() || closing
            ? null
            : ByteBuffer.allocate(input.remaining()).put(input).flip();
    return any && answered == answeredBefore && unsent == null && heldBack == null;
  }

  private void consume(ByteBuffer input, boolean keepOpen) throws IOException {
    if (parser == null) {
      parser = new RequestParser();
      deadlineNs = System.nanoTime() + TRANSFER_LIMIT_NS;
    }
    Request request;
    try {
      request = parser.parse(input);
      endpoints.requireRoomBeside(parser.heldBytes());
    } catch (BadRequest e) {
      respond(e.response, false, true);
      return;
    } catch (OutOfMemoryError e) {
      respond(Response.NO_ROOM, false, true);
      return;
    }
    if (request != null) {
      answer(request, keepOpen);
    } else if (parser.takeExpectation()) {
      write(backlog.add(ByteBuffer.wrap(CONTINUE)));
    }
  }

  private void answer(Request request, boolean keepOpen) throws IOException {
    heldBack = endpoints.holdsBack(request) ? request : null;
    if (heldBack != null) {
      key.interestOps(0);
    } else {
      boolean withBody = !request.method().equals("HEAD");
      respond(endpoints.answer(request), keepOpen && request.keepAlive(), withBody);
    }
  }

  boolean hasUnsent() {
    return unsent != null;
  }

  boolean isHeldBack() {
    return heldBack != null;
  }

  /** Turns away the request that is arriving, to free its memory. */
  void shed() throws IOException {
    if (parser != null && unsent != null) {
      close(); // It has not even taken the word to continue.
    } else if (parser != null) {
      respond(Response.NO_ROOM, false, true);
    }
  }

  private void respond(Response response, boolean keepAlive, boolean withBody) throws IOException {
    parser = null;
    heldBack = null;
    answered++;
    closing = !keepAlive;
    Unsent bytes;
    try {
      bytes = backlog.add(response.encode(keepAlive, withBody));
    } catch (OutOfMemoryError e) {
      bytes = backlog.add(Response.TOO_LARGE.encode(keepAlive, withBody));
    } catch (IOException e) {
      bytes = backlog.add(endpoints.cannotKeepAnswer(e).encode(keepAlive, withBody));
    }
    deadlineNs = System.nanoTime() + TRANSFER_LIMIT_NS;
    write(bytes);
  }

  private void write(Unsent bytes) throws IOException {
    unsent = bytes;
    int before = bytes.bytesLeft();
    if (bytes.writeTo(channel)) {
      dropUnsent();
    }
    if (parser == null && bytes.bytesLeft() < before) {
      deadlineNs = System.nanoTime() + TRANSFER_LIMIT_NS;
    }
    key.interestOps(unsent == null ? SelectionKey.OP_READ : SelectionKey.OP_WRITE);
    if (unsent == null && closing) {
      // Closing with input unread would reset the connection, and could destroy the response.
      // So the rest of the input is read and dropped, until the client closes or time is up.
      channel.shutdownOutput();
    } else if (unsent == null && parser == null) {
      deadlineNs = System.nanoTime() + IDLE_LIMIT_NS;
    }
  }

  private void dropUnsent() {
    if (unsent != null) {
      unsent.release();
      unsent = null;
    }
  }

  /** Whether a client is owed a response, or has connected to ask for its first. */
  boolean busy() {
    return parser != null || unsent != null || answered == 0;
  }

  /**
   * TCP shows a slow reader's progress only in steps of many kilobytes, so it looks like one that
   * has stopped. Both are treated as idle, unless others need their room.
   */
  boolean overdue(long nowNs, boolean isCrowded) {
    long graceNs =
        unsent != null && parser == null && !isCrowded ? IDLE_LIMIT_NS - TRANSFER_LIMIT_NS : 0;
    return nowNs - deadlineNs > graceNs;
  }

  int heldBytes() {
    return (parser == null ? 0 : parser.heldBytes()) + (unparsed == null ? 0 : unparsed.capacity());
  }

  void close() {
    parser = null;
    dropUnsent();
    unparsed = null;
    try {
      channel.close();
    } catch (IOException e) {
      key.cancel(); // Nothing more can be done for this client.
    }
  }
}
