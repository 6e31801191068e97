package fleetwarm.node.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.LENGTH_REQUIRED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one request at a time within the limits, and writes its answer. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> implements Responder {
  private static final byte[] EMPTY = new byte[0];
  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final String BYTES = "application/octet-stream";

  /** A refusal or a receipt needs no room, as the limit on connections bounds them all. */
  private static final int TINY_ANSWER_BYTES = 256;

  /** The delay that a refusal for want of room names. */
  private static final int BUSY_SECONDS = 1;

  private static final byte[] NO_ROOM =
      "too many answers are waiting to be read; try again\n".getBytes(UTF_8);

  private final SocketChannel socket;
  private final Deadline deadline;
  private final Admission admission;
  private final Admission.Place place;
  private final BodyBudget.Share room;
  private final Routes routes;
  private final Consumer<Throwable> onBug;
  private @Nullable HttpRequest head;
  private byte[] body = EMPTY;
  private int announced;
  private int received;
  private long begunNs;

  private boolean answering;
  private boolean isInEnvelope;
  private boolean closing;
  private boolean hasShownKey;
  private boolean isKept;

  /** Whether it is in the reserve of the {@link Admission}, and ends with this answer. */
  private boolean isShed;

  /** Where the present request counts as unanswered. */
  private @Nullable Semaphore permit;

  private volatile boolean namesDelay;

  /** A loop that is behind owes one heartbeat at most. */
  private volatile boolean owesHeartbeat;

  // Guarded by this.
  private @Nullable AtomicInteger countedIn;
  private @Nullable Map<Object, ?> listedIn;

  Connection(
      SocketChannel socket,
      Deadline deadline,
      Admission admission,
      Admission.Place place,
      BodyBudget budget,
      Routes routes,
      Consumer<Throwable> onBug) {
    this.socket = socket;
    this.deadline = deadline;
    this.admission = admission;
    this.place = place;
    room =
        budget
        .new Share(
            () ->
                socket
                    .eventLoop()
                    .execute(
                        () -> {
                          var unused = socket.close();
                        }));
    this.routes = routes;
    this.onBug = onBug;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject piece) {
    if (answering) {
      // Pipelining is not supported: answers could pile up without bound.
      readNoMore();
    } else if (!closing && piece.decoderResult().isFailure()) {
      refuse(BAD_REQUEST, "this is not an HTTP request, or its first line or headers pass 4 KiB");
    }
    if (!closing && piece instanceof HttpRequest request) {
      begin(request);
    }
    if (!closing && piece instanceof HttpContent content) {
      append(content.content());
    }
    if (!closing && piece instanceof LastHttpContent && head != null) {
      answering = true;
      deadline.answering();
      room.arrived();
      byte[] whole = body;
      body = EMPTY;
      routes.route(head, whole, this);
    }
  }

  /** What else arrives is dropped undecoded: the codec throws if many requests go unanswered. */
  private void readNoMore() {
    if (!closing) {
      closing = true;
      HttpServerCodec codec = socket.pipeline().get(HttpServerCodec.class);
      if (codec != null) { // A closed socket has no handlers.
        codec.removeInboundHandler();
      }
    }
  }

  private void begin(HttpRequest request) {
    long length = HttpUtil.getContentLength(request, 0L);
    if (HttpUtil.isTransferEncodingChunked(request)
        || (request.method().equals(HttpMethod.POST) && !HttpUtil.isContentLengthSet(request))) {
      refuse(LENGTH_REQUIRED, "a request must have a Content-Length");
    } else if (length > Limits.FRAME_BYTES) {
      refuse(REQUEST_ENTITY_TOO_LARGE, "a body may have " + Limits.FRAME_BYTES + " bytes at most");
    } else {
      head = request;
      announced = (int) length;
      received = 0;
      begunNs = System.nanoTime();
      deadline.expectBody(announced);
      if (hasShownKey) {
        deadline.followBody(() -> received);
      }
    }
  }

  private void append(ByteBuf bytes) {
    int needed = received + bytes.readableBytes();
    if (needed > body.length) {
      int capacity = Math.min(announced, Math.max(needed, 2 * body.length));
      if (!room.tryHold(capacity, announced)) {
        nameDelay();
        refuse(SERVICE_UNAVAILABLE, "too many requests are arriving; try again");
        return;
      }

      body = Arrays.copyOf(body, capacity);
    }
    bytes.readBytes(body, received, needed - received);
    received = needed;
    room.moved(received);
  }

  private void refuse(HttpResponseStatus status, String why) {
    readNoMore();
    body = EMPTY;
    routes.countRefusal();
    text(status, why + "\n");
  }

  @Override
  public void noteKey(byte[] frame) {
    hasShownKey = hasShownKey || place.spare(frame);
  }

  @Override
  public long uploadMs() {
    return (System.nanoTime() - begunNs) / 1_000_000;
  }

  @Override
  public boolean tryKeep() {
    isKept = isKept || place.tryKeep();
    isShed = !isKept;
    return isKept;
  }

  @Override
  public boolean tryPoll() {
    return place.tryPoll();
  }

  @Override
  public boolean tryWait(boolean isPoll) {
    Semaphore unanswered = admission.unanswered(isPoll);
    permit = unanswered.tryAcquire() ? unanswered : null;
    return permit != null;
  }

  private void endWait() {
    if (permit != null) {
      permit.release();
      permit = null;
    }
  }

  @Override
  public void nameDelay() {
    namesDelay = true;
  }

  @Override
  public boolean reserve(int bytes) {
    return room.tryHold(bytes, bytes);
  }

  @Override
  public void text(HttpResponseStatus status, String text) {
    later(() -> write(status, TEXT, text.getBytes(UTF_8), null));
  }

  @Override
  public void frames(Supplier<byte[]> first, @Nullable Stretch rest) {
    if (socket.eventLoop().inEventLoop()) {
      // The supplier holds the decoded request, and the loop may read many more before its tasks.
      byte[] made = first.get();
      later(() -> write(OK, BYTES, made, rest));
    } else {
      later(() -> write(OK, BYTES, socket.isOpen() ? first.get() : EMPTY, rest));
    }
  }

  @Override
  public boolean takesHeartbeats() {
    return head != null && (Envelope.isHttp11(head) || Envelope.isAcceptedBy(head));
  }

  @Override
  public void heartbeat() {
    if (!owesHeartbeat) {
      owesHeartbeat = true;
      later(this::writeHeartbeat);
    }
  }

  /** Most go past the HTTP encoder, so that an idle follower costs a system call and no more. */
  private void writeHeartbeat() {
    owesHeartbeat = false;
    if (head == null || !socket.isActive()) {
      return;
    }
    if (!isInEnvelope && Envelope.isAcceptedBy(head)) {
      isInEnvelope = true;
      send(Envelope.opening(head));
      socket.flush();
    } else {
      ChannelHandlerContext raw = socket.pipeline().firstContext();
      ByteBuf bytes = Envelope.heartbeat(isInEnvelope && Envelope.isHttp11(head));
      var unused = raw.writeAndFlush(bytes, raw.voidPromise());
    }
  }

  @Override
  public boolean isAbandoned() {
    return !socket.isOpen();
  }

  @Override
  public synchronized void countIn(AtomicInteger open) {
    if (!open.equals(countedIn) && socket.isOpen()) {
      uncount();
      countedIn = open;
      open.incrementAndGet();
    }
  }

  @Override
  public synchronized <T> void listIn(Map<Object, T> open, T value) {
    if (socket.isOpen()) {
      open.put(this, value);
      unlistUnless(open);
      listedIn = open;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void unlistUnless(@Nullable Map<Object, ?> kept) {
    if (listedIn != null && listedIn != kept) {
      listedIn.remove(this);
    }
  }

  private synchronized void uncount() {
    if (countedIn != null) {
      countedIn.decrementAndGet();
      countedIn = null;
    }
  }

  /** Netty would only log what a task throws, and leave the client waiting. */
  private void later(Runnable task) {
    socket
        .eventLoop()
        .execute(
            () -> {
              try {
                task.run();
              } catch (RuntimeException | Error e) {
                fail(e);
              }
            });
  }

  private void write(HttpResponseStatus status, String type, byte[] first, @Nullable Stretch rest) {
    endWait();
    if (first.length <= TINY_ANSWER_BYTES) {
      room.release();
    } else if (!room.tryHold(first.length, first.length)) {
      if (rest != null) {
        rest.release().run();
      }
      nameDelay();
      write(SERVICE_UNAVAILABLE, TEXT, NO_ROOM, null);
      return;
    }
    if (isShed
        || head == null
        || !HttpUtil.isKeepAlive(head)
        || (isInEnvelope && !Envelope.isHttp11(head))) {
      readNoMore();
    }
    head = null;
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, type);
    if (isShed) {
      response.headers().setInt(Limits.FULL_HEADER, 1);
    }
    if (namesDelay) {
      namesDelay = false;
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, BUSY_SECONDS);
    }
    HttpUtil.setContentLength(response, first.length + (rest == null ? 0 : rest.length()));
    HttpUtil.setKeepAlive(response, !closing);
    send(isInEnvelope ? Envelope.enclose(response) : response);
    isInEnvelope = false;
    send(Unpooled.wrappedBuffer(first));
    if (rest != null) {
      sendFiles(rest);
    }
    var unused =
        socket.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(done -> onWritten());
  }

  /** Netty lets go of what it is given in order, so the last piece releases all. */
  private void sendFiles(Stretch stretch) {
    List<StretchRegion> regions = new ArrayList<>();
    for (Stretch.Piece piece : stretch.pieces()) {
      Runnable release =
          regions.size() == stretch.pieces().size() - 1 ? stretch.release() : () -> {};
      regions.add(new StretchRegion(piece, release, routes.diskWaits(), onBug::accept));
    }
    deadline.followAnswer(() -> regions.stream().mapToLong(StretchRegion::transferred).sum());
    regions.forEach(this::send);
  }

  /** A write can fail for lack of direct memory, and only its own future is told. */
  private void send(Object piece) {
    var unused = socket.write(piece).addListener(this::failIfUnwritten);
  }

  private void failIfUnwritten(Future<?> write) {
    if (!write.isSuccess()) {
      fail(write.cause());
    }
  }

  private void onWritten() {
    room.release();
    answering = false;
    if (isShed) {
      var unused = socket.close(); // The whole request has been read, so this is no reset.
    } else if (closing) {
      deadline.linger();
      var unused = socket.shutdownOutput();
    } else {
      deadline.answered();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    uncount();
    unlistUnless(null);
    // A request that is being worked on holds its memory until it is answered.
    if (!answering) {
      room.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  /** After a reset the request is still queued, and holds its room until it is answered. */
  private void fail(Throwable cause) {
    var unused = socket.close();
    if (!(cause instanceof IOException)) {
      room.release();
      endWait();
      onBug.accept(cause);
    }
  }
}
