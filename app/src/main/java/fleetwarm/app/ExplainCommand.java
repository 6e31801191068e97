package fleetwarm.app;

import fleetwarm.app.explain.Exchange;
import fleetwarm.protocol.FleetKey;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;

/** {@code fleetwarm explain}. */
final class ExplainCommand {
  private ExplainCommand() {}

  /** Returns the instance's answer. */
  static String run(Arguments arguments) throws UsageException, IOException {
    HostAndPort instance = null;
    CacheOptions fleet = new CacheOptions();
    String routine = null;
    while (!arguments.atEnd()) {
      String option = arguments.nextOption();
      if (option == null && routine == null) {
        routine = arguments.operand();
      } else if (option == null) {
        arguments.expectEnd();
      } else if (option.equals("--instance")) {
        instance = HostAndPort.parse(option, arguments.value());
      } else if (!option.equals("--key-file") || !fleet.read(option, arguments)) {
        throw arguments.unknownOption();
      }
    }
    if (instance == null) {
      throw new UsageException("explain needs --instance HOST:PORT, the address of a 'serve'");
    }
    FleetKey key = fleet.key(); // The instance may have only a reader's.
    Exchange exchange = new Exchange(key.mayPublish() ? key.and(key.forReaders()) : key);
    try {
      return exchange.ask(instance.toString(), routine == null ? "" : routine);
    } catch (IOException e) {
      throw new IOException("cannot ask the instance at " + instance + ": " + e.getMessage(), e);
    }
  }
}
