package fleetwarm.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.app.explain.Exchange;
import fleetwarm.protocol.FleetKey;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.ExplainSocket;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import jdk.net.ExtendedSocketOptions;

/** {@code fleetwarm explain}. */
final class ExplainCommand {
  private ExplainCommand() {}

  /** Returns the instance's answer. */
  static String run(Arguments arguments) throws UsageException, IOException {
    HostAndPort instance = null;
    CacheOptions fleet = new CacheOptions();
    String pid = null;
    String routine = null;
    while (!arguments.atEnd()) {
      String option = arguments.nextOption();
      if (option == null && routine == null) {
        routine = arguments.operand();
      } else if (option == null) {
        arguments.expectEnd();
      } else if (option.equals("--instance")) {
        instance = HostAndPort.parse(option, arguments.value());
      } else if (option.equals("--pid")) {
        pid = arguments.value();
      } else if (!option.equals("--key-file") || !fleet.read(option, arguments)) {
        throw arguments.unknownOption();
      }
    }
    if (pid != null && instance == null) {
      return askJvm(pid, routine == null ? "" : routine);
    }
    if (instance == null || pid != null) {
      throw new UsageException(
          "explain needs --instance HOST:PORT, the address of a 'serve', or else --pid PID");
    }
    FleetKey key = fleet.key(); // The instance may have only a reader's.
    Exchange exchange = new Exchange(key.mayPublish() ? key.and(key.forReaders()) : key);
    try {
      return exchange.ask(instance.toString(), routine == null ? "" : routine);
    } catch (IOException e) {
      throw new IOException("cannot ask the instance at " + instance + ": " + e.getMessage(), e);
    }
  }

  private static String askJvm(String pid, String routine) throws UsageException, IOException {
    if (!pid.matches("[0-9]{1,18}")) {
      throw new UsageException("--pid needs the number of a process, not '" + pid + "'");
    }
    try (SocketChannel jvm = SocketChannel.open(ExplainSocket.of(Long.parseLong(pid)))) {
      // Anybody can make a folder in /tmp.
      UserPrincipal listener = jvm.getOption(ExtendedSocketOptions.SO_PEERCRED).user();
      if (!listener.equals(Files.getOwner(Path.of("/proc", pid)))) {
        throw new IOException("another user, " + listener + ", listens in its place");
      }
      jvm.write(UTF_8.encode(routine));
      jvm.shutdownOutput();
      return new String(Channels.newInputStream(jvm).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new IOException(
          "cannot ask process "
              + pid
              + ": "
              + e.getMessage()
              + ". It must be a 'fleetwarm java' of yours that names a cache, and has run for three seconds",
          e);
    }
  }
}
