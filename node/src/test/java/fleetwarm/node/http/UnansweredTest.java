package fleetwarm.node.http;

import static fleetwarm.node.TestInstance.BUILD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.Wire;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.serve.Budgets;
import fleetwarm.node.serve.ReplicaThread;
import fleetwarm.node.serve.Resources;
import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.ServingContext;
import fleetwarm.node.serve.Spool;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Sender;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;

/** A node's server in front of threads that do no work, as behind a disk that hangs. */
class UnansweredTest {
  private static final int CONNECTIONS = 1_000;

  private final Sealer sealer = new Sealer(FleetKey.generate());
  private final Semaphore handled = new Semaphore(0);
  private final Address address = Address.parseOne("127.0.0.1:" + LocalCluster.freePorts(1));

  @Test
  void polls_whoseCallersKeepHangingUp_areRefusedWithADelayPastABound(@TempDir Path folder)
      throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (RocksDisk disk = new RocksDisk(folder, Runnable::run, line -> {}, new Waits());
        Spool spool =
            new Spool(folder, Quotas.STANDARD, 4_096, disk::freeBytes, () -> 0, disk.waits());
        Door unused = listen(new Store(disk), spool, loop)) {
      Outgoing poll =
          outgoing(new Request.Follow(BUILD, "", new Cursor(0, new byte[] {1, 1, 1}), 0));
      for (int i = 0; i < CONNECTIONS + Admission.ABANDONED_POLLS; i++) {
        sendAndHangUp(poll);
      }

      String response = Wire.post(address, Request.PATH, poll.body());
      assertThat(response).contains("retry-after: 1\r\n");
      assertThat(Wire.open(poll, response, segment -> {}))
          .isEqualTo(new Answer.Refused(Answer.Reason.BUSY, "too many requests are waiting"));
      sendAndHangUp(outgoing(new Request.FetchName(BUILD, BUILD)));
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private Outgoing outgoing(Request request) {
    return new Outgoing(sealer, 0, request);
  }

  /** Fails unless the request gets to the service. */
  private void sendAndHangUp(Outgoing request) throws Exception {
    try (Socket socket = Wire.connect(address)) {
      socket.setSoLinger(true, 0);
      String head = Wire.head(Request.PATH, request.body().length);
      byte[] whole = (head + new String(request.body(), ISO_8859_1)).getBytes(ISO_8859_1);
      socket.getOutputStream().write(whole);
      assertThat(handled.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  private Door listen(Store store, Spool spool, EventLoopGroup loop) throws Exception {
    Executor never = task -> {};
    ServingContext context =
        new ServingContext(
            store.shelf(),
            sealer,
            new ReplicaThread(never, null, store),
            never,
            never,
            never,
            new Resources(Quotas.STANDARD, Budgets.STANDARD, spool),
            () -> 0,
            NOPLogger.NOP_LOGGER);
    Service service = new Service(context, this::standing, InstantSource.system());
    String name = address.toString();
    Sender sender = new Sender(1, Roster.ofFounders(List.of(name)), name, true);
    return new Server(service, context, () -> sender, CONNECTIONS, bug -> {})
        .listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()),
            loop,
            loop.next());
  }

  /** The service asks once for each request. */
  private Standing standing() {
    handled.release();
    return Standing.STALLED;
  }
}
