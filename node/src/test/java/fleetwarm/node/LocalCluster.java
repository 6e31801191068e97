package fleetwarm.node;

import static org.assertj.core.api.Assertions.fail;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Standing;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real nodes, with RocksDB and sockets, in the test's own process. */
public final class LocalCluster implements AutoCloseable {
  private static final int FIRST_PORT = 20_000;
  private static final int PORTS = 12_000;
  private static final AtomicInteger nextPort =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORTS));

  public final List<String> names;
  public final List<String> log = new CopyOnWriteArrayList<>();
  public FleetKey key = FleetKey.generate();
  public Quotas quotas = Quotas.STANDARD;
  public boolean acceptLoss;

  private final Path folder;
  private final Node[] nodes;

  public LocalCluster(Path folder, int size) {
    this.folder = folder;
    int port = freePorts(size);
    names = IntStream.range(port, port + size).mapToObj(each -> "127.0.0.1:" + each).toList();
    nodes = new Node[size];
  }

  /**
   * The first of some free ports in a row, below those that outgoing connections are given. They go
   * out in turn, since another test's port looks free while its node is down.
   */
  public static int freePorts(int count) {
    while (true) {
      int first = FIRST_PORT + nextPort.getAndAdd(count) % PORTS;
      try {
        for (int port = first; port < first + count; port++) {
          new ServerSocket(port).close();
        }
        return first;
      } catch (IOException taken) {
        // Another range will do.
      }
    }
  }

  /** Starts those that are down, and waits for all. */
  public LocalCluster startAll() throws Exception {
    int[] all = IntStream.range(0, nodes.length).toArray();
    start(IntStream.of(all).filter(member -> nodes[member] == null).toArray());
    awaitReady(all);
    return this;
  }

  public void start(int... members) throws IOException {
    for (int member : members) {
      start(member, Members.of(names, names.get(member)));
    }
  }

  public void start(int member, Members members) throws IOException {
    nodes[member] = start(address(member).port(), members, data(member));
  }

  private Node start(int port, Members members, Path data) throws IOException {
    InetSocketAddress listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    return Node.start(
        new Settings(listen, members, data, key, acceptLoss, quotas),
        new ListLogger(log),
        failure -> {});
  }

  /** A second node under a member's name, on an empty disk and another port. */
  public Node startTwin(int member) throws IOException {
    return start(freePorts(1), Members.of(names, names.get(member)), folder.resolve("twin"));
  }

  public void stop(int... members) throws IOException {
    for (int member : members) {
      if (nodes[member] != null) {
        nodes[member].close();
        nodes[member] = null;
      }
    }
  }

  /** Stops a node and deletes its folder. */
  public void wipe(int member) throws IOException {
    stop(member);
    delete(data(member));
  }

  public static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  /** Puts a backup back as {@code rsync --delete} does: files that are alike are not touched. */
  public void restoreInPlace(int member, Path backup) throws IOException {
    Path store = data(member).resolve("store");
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.filter(file -> !file.endsWith("IDENTITY")).toList()) {
        Files.delete(file);
      }
    }
    try (Stream<Path> files = Files.list(backup.resolve("store"))) {
      for (Path file : files.filter(file -> !file.endsWith("IDENTITY")).toList()) {
        Files.copy(file, store.resolve(file.getFileName()));
      }
    }
  }

  /** Copies the folder of a node that runs, as a snapshot would: between two of its commits. */
  public void snapshot(int member, Path backup) throws IOException {
    Path mark = data(member).resolve("store/last-commit");
    while (true) {
      byte[] before = Files.readAllBytes(mark);
      copy(data(member), backup);
      if (Arrays.equals(before, Files.readAllBytes(mark))) {
        return;
      }
      delete(backup);
    }
  }

  public static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  public Node node(int member) {
    return nodes[member];
  }

  public Path data(int member) {
    return folder.resolve("node " + member);
  }

  public Address address(int member) {
    return addresses().get(member);
  }

  public List<Address> addresses() {
    return Address.parseList(String.join(",", names));
  }

  /** A tool that knows only these members, or all if none is named. */
  public CacheAdmin admin(int... members) {
    List<Address> known = new ArrayList<>();
    IntStream.of(members).forEach(member -> known.add(address(member)));
    return new CacheAdmin(known.isEmpty() ? addresses() : known, key, Duration.ofSeconds(10));
  }

  public void awaitReady(int... members) throws Exception {
    for (int member : members) {
      awaitStanding(member, Standing.READY);
    }
  }

  public void awaitStanding(int member, Standing standing) throws Exception {
    await("node " + member + " to be " + standing, () -> nodes[member].standing() == standing);
  }

  public void awaitLog(String words) throws Exception {
    await("the log to say " + words, () -> log.stream().anyMatch(line -> line.contains(words)));
  }

  /** The standing of a node after it has had ample time to become ready. */
  public Standing settledStanding(int member) throws InterruptedException {
    Thread.sleep(1_500);
    return nodes[member].standing();
  }

  public static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNs > 0) {
        fail("waited 30 s for " + what);
      }
      Thread.sleep(5);
    }
  }

  @Override
  public void close() throws IOException {
    stop(IntStream.range(0, nodes.length).toArray());
  }
}
