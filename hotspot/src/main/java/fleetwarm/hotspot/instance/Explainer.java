package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Explanation;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.cli.ExplainSocket;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code fleetwarm explain --pid}, on a socket in the temporary folder that only the
 * service's user can reach. A question is the filter; the answer is text.
 */
final class Explainer {
  /** The socket's classes are loaded only once the service's own start has had its turn. */
  private static final long DELAY_NS = 3_000_000_000L;

  private static final int MAX_FILTER_BYTES = 4096;

  private final Sharing<World> sharing;
  private final World world;
  private final MethodsInWords words;
  private final Runnable wake;
  private final long openNs = System.nanoTime() + DELAY_NS;
  private final Queue<Runnable> questions = new ConcurrentLinkedQueue<>();
  private @Nullable Path socket;
  private @Nullable Thread listener;

  Explainer(Sharing<World> sharing, World world, Methods methods, Role role, Runnable wake) {
    this.sharing = sharing;
    this.world = world;
    words = new MethodsInWords(methods, role);
    this.wake = wake;
  }

  /** On the gate's thread. */
  void work(long nowNs) {
    if (socket == null && nowNs - openNs >= 0) {
      Path path = ExplainSocket.of(ProcessHandle.current().pid()).getPath();
      socket = path;
      listener = Thread.ofPlatform().name("fleetwarm-explain").daemon().start(() -> listen(path));
    }
    for (Runnable question = questions.poll(); question != null; question = questions.poll()) {
      question.run();
    }
  }

  /** The JVM's exit would wait for a thread that is in a system call. */
  void close() {
    if (socket != null && listener != null) {
      listener.interrupt();
      remove(socket);
    }
  }

  private static void remove(Path socket) {
    if (socket.toFile().delete()) {
      socket.toFile().getParentFile().delete();
    }
  }

  private void listen(Path path) {
    remove(path);
    try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      Files.createDirectory(
          path.getParent(),
          java.nio.file.attribute.PosixFilePermissions.asFileAttribute(
              java.nio.file.attribute.PosixFilePermissions.fromString("rwx------")));
      server.bind(UnixDomainSocketAddress.of(path));
      while (true) {
        answer(server.accept());
      }
    } catch (IOException noSuchFolder) {
      // The service needs no explanations. The command says that nobody answers.
    }
  }

  private void answer(SocketChannel client) {
    try (client) {
      String filter =
          new String(
              Channels.newInputStream(client).readNBytes(MAX_FILTER_BYTES), StandardCharsets.UTF_8);
      FutureTask<String> question =
          new FutureTask<>(() -> Explanation.of(sharing, world, words, filter));
      questions.add(question);
      wake.run();
      Channels.newOutputStream(client).write(question.get().getBytes(StandardCharsets.UTF_8));
    } catch (IOException | InterruptedException | ExecutionException e) {
      // The one who asked sees the connection end.
    }
  }
}
