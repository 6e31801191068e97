package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.node.Node;
import fleetwarm.node.Settings;
import fleetwarm.node.disk.DiskException;
import fleetwarm.node.disk.Exit;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Quotas;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    sortOptions = false,
    description = {
      "Run one member of a cache cluster, until it is stopped.",
      "A new cluster forms once all its members have started, in any order. To replace a dead member, "
          + "start a node with an empty folder under its address."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm node --listen a:7400 --peers a:7400,b:7400,c:7400 --data /var/lib/fleetwarm",
      "  fleetwarm node --listen 0.0.0.0:7400 --advertise b:7400 --peers a:7400,b:7400,c:7400 --data d"
    })
final class NodeCommand implements Callable<Integer> {
  /** Tells {@code cluster} that whatever answers on the port is this process. */
  static final String LISTENING = "the node listens";

  private static final int STOP_SECONDS = 5;
  private static final long LAST_LINE_MS = 1_000;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Where to serve instances, peers, /live, /ready and /metrics.")
  String listen = "";

  @Option(
      names = "--peers",
      paramLabel = "HOST:PORT,...",
      required = true,
      description =
          "Every member, and this node. A cluster is founded with 3, 5 or 7, or 1 for a trial. Once the cluster has formed, only 'fleetwarm members' changes them.")
  String peers = "";

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "This node's folder. It is created if it is missing.")
  Path data = Path.of("");

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Which of the peers this is. Default: the --listen address.")
  @Nullable String advertise;

  @Mixin KeyOption key = new KeyOption();

  @Option(
      names = "--build-quota",
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Refuse publishes for a build of this size. Default: 2G.")
  long buildQuota = Quotas.STANDARD.buildBytes();

  @Option(
      names = "--service-quota",
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description =
          "Refuse publishes of a service whose builds together have this size. Default: a quarter of"
              + " --disk-quota.")
  @Nullable Long serviceQuota;

  @Option(
      names = "--disk-quota",
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Refuse publishes when all builds together have this size. Default: 20G.")
  long diskQuota = Quotas.STANDARD.diskBytes();

  @Option(
      names = "--accept-loss",
      description =
          "Only after a majority has lost its disks, or all are damaged: once every member answers, "
              + "go on with what they have left. Saved entries may be gone.")
  boolean acceptLoss;

  /** How {@code cluster} ties a child to itself: the pipe closes however the parent ends. */
  @Option(names = "--until-input-ends", hidden = true)
  boolean untilInputEnds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    forgetNamesSoon();
    ImpatientOutput output = ImpatientOutput.replaceStandardError();
    Settings settings = settings();
    Logger log = LoggerFactory.getLogger("fleetwarm node " + settings.members().selfName());
    Node node = Node.start(settings, log, failure -> fail(failure, log, output));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, log)));
    if (untilInputEnds) {
      System.out.println(LISTENING);
      new Thread(NodeCommand::exitWhenInputEnds).start();
    }
    Thread.currentThread().join(); // A signal or a failure ends the process.
    return 1;
  }

  /** It exits even if the heap has no room for the message. */
  private static void fail(Throwable failure, Logger log, ImpatientOutput output) {
    try {
      Exit.atTheLatestIn(STOP_SECONDS);
      if (failure instanceof DiskException) {
        log.error("stopping: {}", failure.getMessage());
      } else {
        log.error("stopping: {}", failure.getMessage(), failure);
      }
      output.drain(LAST_LINE_MS);
    } finally {
      Exit.now(1);
    }
  }

  private Settings settings() throws IOException {
    Address local = Address.parseOne(listen);
    List<String> names = Address.parseList(peers).stream().map(Address::toString).toList();
    return new Settings(
        new InetSocketAddress(local.host(), local.port()),
        Members.of(names, (advertise == null ? local : Address.parseOne(advertise)).toString()),
        data,
        key.read(),
        acceptLoss,
        serviceQuota == null
            ? new Quotas(buildQuota, diskQuota)
            : new Quotas(buildQuota, serviceQuota, diskQuota));
  }

  /** A replaced member may have a new address under its old name. */
  static void forgetNamesSoon() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /**
   * Being told to stop is no failure, so the status is 0 and not the signal's. Nothing is lost by
   * not waiting for a slow disk.
   */
  private static void stop(Node node, Logger log) {
    Exit.atTheLatestIn(2 * STOP_SECONDS);
    CompletableFuture.delayedExecutor(STOP_SECONDS, TimeUnit.SECONDS, Runnable::run)
        .execute(() -> Exit.now(0));
    try {
      node.close();
    } catch (IOException e) {
      log.warn("stopping: {}", e.getMessage());
    }
    Exit.now(0);
  }

  private static void exitWhenInputEnds() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException brokenPipe) {
      // The parent is gone either way.
    }
    System.exit(0);
  }
}
