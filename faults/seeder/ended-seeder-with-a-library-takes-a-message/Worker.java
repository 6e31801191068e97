import java.net.*;
import java.nio.channels.*;
import java.nio.file.*;
import java.util.concurrent.Callable;

/** Waits for messages in three ways, and exits at its input's end. */
public class Worker {
  static native void call();

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  static void awaitAsleep(String name, Callable<?> waiting) throws Exception {
    var task = new java.util.concurrent.CompletableFuture<Path>();
    Runnable body =
        () -> {
          try {
            task.complete(Path.of("/proc/thread-self").toRealPath());
            waiting.call();
          } catch (Exception e) {
            throw new Error(e);
          }
        };
    Thread thread = Thread.ofPlatform().name(name).start(body);
    while (!Files.readString(task.get().resolve("syscall")).matches("(?s)(0|7|45|232|281) .*")
        || !Files.readString(task.get().resolve("stat")).contains(") S ")) {
      thread.join(10);
    }
  }

  public static void main(String[] args) throws Exception {
    System.load(new java.io.File("codec.so").getAbsolutePath());
    call();
    var server = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0]));
    Socket plain = new Socket(server.getAddress(), server.getPort());
    Socket timed = new Socket(server.getAddress(), server.getPort());
    timed.setSoTimeout(3_600_000);
    Selector selector = Selector.open();
    SocketChannel.open(server).configureBlocking(false).register(selector, SelectionKey.OP_READ);
    awaitAsleep("plain", () -> plain.getInputStream().read());
    awaitAsleep("timed", () -> timed.getInputStream().read());
    awaitAsleep("selector", selector::select);
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println("ready " + sum);
    System.in.read();
    System.exit(0);
  }
}
