package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.Wire;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLogger;

/** The clients' loop is busy, and has been given all the polls that it takes in a round. */
class DoorTest {
  private static final String POLL = "POST /cache ";
  private static final String PEER = "POST /peer ";

  private final EventLoopGroup clients = oneLoop();
  private final EventLoopGroup peers = oneLoop();
  private final Semaphore endOfWork = new Semaphore(0);
  private final AtomicInteger open = new AtomicInteger();
  private final BlockingQueue<String> admitted = new LinkedBlockingQueue<>();
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final int port = LocalCluster.freePorts(1);
  private final Sealer sealer = new Sealer(FleetKey.generate());
  private volatile Set<Hash> revoking = Set.of();
  private Door door;

  @BeforeEach
  void fillTheLoop() throws Exception {
    clients.execute(endOfWork::acquireUninterruptibly);
    door =
        new Door(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            new Admission(1_000, open, NOPLogger.NOP_LOGGER),
            clients,
            peers.next(),
            new Urgency(sealer, () -> revoking),
            (socket, place, first) -> admitted.add(new String(first, ISO_8859_1)),
            bugs::add);
    for (int i = 0; i < Door.PER_ROUND; i++) {
      call(POLL);
      assertThat(next()).isEqualTo(POLL);
    }
  }

  @AfterEach
  void close() throws Exception {
    endOfWork.release();
    door.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    clients.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    peers.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    assertThat(bugs).isEmpty();
  }

  @Test
  void peer_behindACrowd_passesIt() throws Exception {
    for (int i = 0; i < 100; i++) {
      call(POLL + i);
    }
    call(PEER);

    assertThat(next()).isEqualTo(PEER);
  }

  @Test
  void urgentCaller_behindWaitingPolls_passesThem() throws Exception {
    call(POLL);
    String publish = POLL + "HTTP/1.1\r\n" + Limits.URGENT;
    for (String request :
        List.of(publish, "GET /ready", POLL + "x".repeat(1_024 - POLL.length()))) {
      call(request);
      assertThat(next()).isEqualTo(request);
    }
  }

  @Test
  void urgentCaller_withoutTheHeader_isKnownByItsRequest() throws Exception {
    Hash build = Hash.of(new byte[1]);
    call(sealed(new Request.Follow(build, "", new Cursor(0, new byte[1]), 0)));
    call(sealed(Request.Members.ask()));
    for (Request request :
        List.of(
            new Request.Follow(build, "", Cursor.START, 0), new Request.FetchName(build, build))) {
      String text = sealed(request);
      Socket socket = call(text.substring(0, text.length() - 1));
      awaitTheirReading();
      socket.getOutputStream().write(text.charAt(text.length() - 1));
      assertThat(next()).isEqualTo(text);
    }
    assertThat(admitted).isEmpty();
  }

  @Test
  void waitingPoll_itsBuildIsBeingRevoked_passesTheOthers() throws Exception {
    Hash bad = Hash.of(new byte[1]);
    String ofBad = sealed(new Request.Follow(bad, "", new Cursor(0, new byte[1]), 0));
    call(ofBad);
    call(sealed(new Request.Follow(Hash.of(new byte[2]), "", new Cursor(0, new byte[1]), 0)));
    awaitTheirReading();
    revoking = Set.of(bad);

    assertThat(next()).isEqualTo(ofBad);
    assertThat(admitted).isEmpty();
  }

  @Test
  void probe_behindAHerdOfStarts_passesIt() throws Exception {
    String start = sealed(new Request.Follow(Hash.of(new byte[1]), "", Cursor.START, 0));
    for (int i = 0; i < Door.STARTS_PER_ROUND; i++) {
      call(start);
      assertThat(next()).isEqualTo(start);
    }
    call(start);
    awaitTheirReading();
    call("GET /live");

    assertThat(next()).isEqualTo("GET /live");
  }

  @Test
  void starts_theirLineIsSlow_enterNewestFirst() throws Exception {
    List<String> starts = new ArrayList<>();
    for (int i = 0; i < Door.STARTS_PER_ROUND + 2; i++) {
      starts.add(sealed(new Request.Follow(Hash.of(new byte[i]), "", Cursor.START, 0)));
      call(starts.get(i));
      if (i < Door.STARTS_PER_ROUND) {
        assertThat(next()).isEqualTo(starts.get(i));
      }
    }
    awaitTheirReading();
    TimeUnit.NANOSECONDS.sleep(Door.HEDGED_NS);
    endOfWork.release();

    assertThat(next()).isEqualTo(starts.get(Door.STARTS_PER_ROUND + 1));
  }

  private String sealed(Request request) {
    byte[] body = new Outgoing(sealer, 0, request).body();
    return Wire.head(Request.PATH, body.length) + new String(body, ISO_8859_1);
  }

  @Test
  void waitingPolls_onceTheLoopIsFree_enterNewestFirst() throws Exception {
    for (int i = 1; i <= 3; i++) {
      call(POLL + i);
    }
    awaitTheirReading();
    endOfWork.release();

    assertThat(List.of(next(), next(), next())).containsExactly(POLL + 3, POLL + 2, POLL + 1);
  }

  @Test
  void waitingCaller_hangsUp_leavesItsPlaceAndReachesNoLoop() throws Exception {
    call(POLL + "stays");
    Socket gone = call(POLL + "goes");
    awaitTheirReading();
    int before = open.get();
    gone.close();
    LocalCluster.await("its place to be free", () -> open.get() < before);
    endOfWork.release();

    assertThat(next()).isEqualTo(POLL + "stays");
    assertThat(admitted).isEmpty();
  }

  /** The first peer may be read in the same turn as they are, and the second is not. */
  private void awaitTheirReading() throws Exception {
    for (int i = 0; i < 2; i++) {
      call(PEER);
      assertThat(next()).isEqualTo(PEER);
    }
  }

  private Socket call(String request) throws IOException {
    Socket socket = Wire.connect(Address.parseOne("127.0.0.1:" + port));
    sockets.add(socket);
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return socket;
  }

  private String next() throws InterruptedException {
    return admitted.poll(30, TimeUnit.SECONDS);
  }

  private static EventLoopGroup oneLoop() {
    return new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  }
}
