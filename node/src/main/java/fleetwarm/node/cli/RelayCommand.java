package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.node.relay.Relay;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    sortOptions = false,
    description = {
      "Download each pack once for all instances of a host or a zone, until it is stopped.",
      "It holds no key, and can neither read nor forge code. Instances name it with --relay, and go to the nodes if it is dead or slow."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm relay --listen 127.0.0.1:7401 --cache a:7400,b:7400,c:7400")
final class RelayCommand implements Callable<Integer> {
  /** Of the heap, for the segments that it keeps. */
  private static final int HEAP_SHARE = 3;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Where to serve instances, /live and /metrics.")
  String listen = "";

  @Option(
      names = "--cache",
      paramLabel = "HOST:PORT,...",
      required = true,
      defaultValue = "${env:FLEETWARM_CACHE}",
      description = "The nodes, spelled as the instances do. Default: FLEETWARM_CACHE.")
  String cache = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeCommand.forgetNamesSoon();
    ImpatientOutput.replaceStandardError();
    Address local = Address.parseOne(listen);
    InetSocketAddress address = new InetSocketAddress(local.host(), local.port());
    long memoryBytes = Runtime.getRuntime().maxMemory() / HEAP_SHARE;
    Relay relay = new Relay(address, Address.parseList(cache), memoryBytes);
    try (relay) {
      // Being told to stop is no failure, and it has nothing to save.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(0)));
      System.out.println("ready on " + local);
      Thread.currentThread().join();
    }
    return 1;
  }
}
