package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.client.JdkSockets;
import fleetwarm.client.Socket;
import fleetwarm.client.Sockets;
import fleetwarm.hotspot.machine.Raw;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.UnixDomainSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The sockets through system calls must behave as those through {@code java.net}. */
@Timeout(60)
class SystemSocketsTest {
  private static final String HERE = "127.0.0.1";
  private static final int PATIENCE_MS = 20_000;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.ofLiteral(HERE));

  SystemSocketsTest() throws IOException {}

  static List<Sockets> both() {
    return List.of(JdkSockets.create(), new SystemSockets());
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @MethodSource("both")
  void write_moreThanTheBuffersHold_comesBackWhole(Sockets sockets) throws Exception {
    byte[] sent = new byte[20 << 20];
    new Random(1).nextBytes(sent);
    Socket socket = connect(sockets);
    FutureTask<?> echo =
        start(
            () -> {
              try (java.net.Socket peer = server.accept()) {
                peer.getOutputStream().write(peer.getInputStream().readNBytes(sent.length));
              }
              return true;
            });

    socket.write(sent);

    byte[] back = new byte[sent.length];
    for (int filled = 0; filled < back.length; ) {
      filled += socket.read(back, filled, back.length - filled, PATIENCE_MS);
    }
    echo.get();
    assertThat(Arrays.mismatch(back, sent)).isEqualTo(-1);
    assertThat(socket.read(back, 0, 1, PATIENCE_MS)).isEqualTo(-1);
    socket.close();
  }

  @ParameterizedTest
  @MethodSource("both")
  void read_afterATimeout_losesNothing(Sockets sockets) throws Exception {
    Socket socket = connect(sockets);
    byte[] bytes = new byte[4];
    try (java.net.Socket peer = server.accept()) {
      assertThatThrownBy(() -> socket.read(bytes, 0, 4, 20))
          .isInstanceOf(SocketTimeoutException.class);
      assertThat(socket.hasInput()).isFalse();

      peer.getOutputStream().write(new byte[] {7, 8});

      assertThat(socket.read(bytes, 1, 1, PATIENCE_MS)).isOne();
      assertThat(socket.hasInput()).isTrue();
      assertThat(socket.read(bytes, 2, 2, PATIENCE_MS)).isOne();
      assertThat(bytes).containsExactly(0, 7, 8, 0);
    } finally {
      socket.close();
    }
  }

  @ParameterizedTest
  @MethodSource("both")
  void close_byAnotherThread_endsAReadAndAWrite(Sockets sockets) throws Exception {
    Socket reading = connect(sockets);
    Socket writing = connect(sockets);
    FutureTask<?> read = start(() -> reading.read(new byte[1], 0, 1, Integer.MAX_VALUE));
    FutureTask<?> write = start(() -> writeForever(writing));
    Thread.sleep(200);
    System.gc(); // A safepoint must not wait for them either.

    reading.close();
    writing.close();

    assertThatThrownBy(read::get).hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(write::get).hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(() -> reading.write(new byte[1])).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @MethodSource("both")
  void write_toAPeerThatHasLeft_throws(Sockets sockets) throws Exception {
    Socket socket = connect(sockets);
    server.accept().close();

    assertThatThrownBy(() -> writeForever(socket)).isInstanceOf(IOException.class);
    socket.close();
  }

  @ParameterizedTest
  @MethodSource("both")
  void connect_nobodyListens_saysSo(Sockets sockets) throws Exception {
    server.close();

    assertThatThrownBy(() -> connect(sockets)).hasMessageContaining("Connection refused");
  }

  @ParameterizedTest
  @MethodSource("both")
  void connect_ipv6InBrackets_connects(Sockets sockets) throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("::1");
    assumeTrue(NetworkInterface.getByInetAddress(loopback) != null, "Skipped: there is no IPv6.");
    try (ServerSocket six = new ServerSocket(0, 1, loopback)) {
      Socket socket = sockets.tcp();
      socket.connect("[::1]", six.getLocalPort(), PATIENCE_MS);

      assertThat(six.accept().getInetAddress()).isEqualTo(loopback);
      socket.close();
    }
  }

  @ParameterizedTest
  @MethodSource("both")
  void udp_aPacket_getsItsReply(Sockets sockets) throws Exception {
    try (DatagramSocket peer = new DatagramSocket(0, InetAddress.ofLiteral(HERE))) {
      Socket socket = sockets.udp();
      socket.connect(HERE, peer.getLocalPort(), PATIENCE_MS);
      socket.write(new byte[] {1, 2, 3});
      DatagramPacket packet = new DatagramPacket(new byte[9], 9);
      peer.receive(packet);
      peer.send(packet);

      byte[] reply = new byte[4];
      assertThat(socket.read(reply, 0, 4, PATIENCE_MS)).isEqualTo(3);
      assertThat(reply).containsExactly(1, 2, 3, 0);
      socket.close();
    }
  }

  @ParameterizedTest
  @MethodSource("both")
  void lookUp_localhost_givesIpv4First(Sockets sockets) throws Exception {
    assertThat(sockets.lookUp("localhost")).startsWith(HERE);
  }

  @Test
  void connect_toNoAddress_saysThatTheHostIsUnknown() {
    assertThatThrownBy(() -> new SystemSockets().tcp().connect("300.0.0.1", 1, PATIENCE_MS))
        .isInstanceOf(UnknownHostException.class);
  }

  @Test
  void close_idleOrWaiting_leavesNoDescriptor() throws Exception {
    long before = descriptors();
    for (int i = 0; i < 200; i++) {
      Socket socket = connect(new SystemSockets());
      FutureTask<?> read = start(() -> socket.read(new byte[1], 0, 1, Integer.MAX_VALUE));
      socket.close();
      assertThatThrownBy(read::get).hasCauseInstanceOf(IOException.class);
      server.accept().close();
    }

    assertThat(descriptors()).isLessThan(before + 20);
  }

  @Test
  void close_inUseAfterAWaitForRoom_resetsTheConnection() throws Exception {
    byte[] address = SocketAddresses.of(HERE, server.getLocalPort());
    Descriptor socket = Descriptor.open(SocketAddresses.family(address), SystemSocket.STREAM);
    int linger = 13;
    socket.enter();
    socket.setOption(SystemSocket.SOL_SOCKET, linger, 1, 2 * Integer.BYTES);
    Raw.write(socket.buffer, address, 0, address.length);
    Linux.call(Linux.CONNECT, socket.number, socket.buffer, address.length);
    try (java.net.Socket peer = server.accept()) {
      socket.await(Descriptor.WRITABLE, 0, Descriptor.FOREVER);

      socket.close();
      socket.leave();

      assertThatThrownBy(peer.getInputStream()::read).hasMessageContaining("reset");
    }
  }

  @Test
  void open_anySocket_isClosedOnExec() throws Exception {
    Descriptor socket = Descriptor.open(2, SystemSocket.STREAM);
    int getFlags = 1;
    int fcntl = 72;

    assertThat(Linux.call(fcntl, socket.number, getFlags, 0)).isOne();
    socket.close();
  }

  @Test
  void listener_inANewFolder_isPrivateAnswersAndEndsWhenClosed(@TempDir Path folder)
      throws Exception {
    Path path = folder.resolve("own/socket");
    Listener listener = Listener.inNewFolder(path.toString());
    try (SocketChannel asker = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      Socket accepted = listener.accept();
      accepted.write("answer".getBytes(UTF_8));
      accepted.close();

      assertThat(Channels.newInputStream(asker)).hasContent("answer");
    }
    assertThat(Files.getPosixFilePermissions(path.getParent()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThatThrownBy(() -> Listener.inNewFolder(path + "2")).hasMessage("File exists");
    FutureTask<?> waiting = start(listener::accept);
    Thread.sleep(100);
    listener.close();
    assertThatThrownBy(waiting::get).hasCauseInstanceOf(IOException.class);
  }

  private Socket connect(Sockets sockets) throws IOException {
    Socket socket = sockets.tcp();
    socket.connect(HERE, server.getLocalPort(), PATIENCE_MS);
    return socket;
  }

  private static Void writeForever(Socket socket) throws IOException {
    while (true) {
      socket.write(new byte[1 << 20]);
    }
  }

  private static FutureTask<?> start(Callable<?> job) {
    FutureTask<?> task = new FutureTask<>(job);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static long descriptors() throws IOException {
    try (Stream<Path> all = Files.list(Path.of("/proc/self/fd"))) {
      return all.count();
    }
  }
}
