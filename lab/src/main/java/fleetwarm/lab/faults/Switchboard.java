package fleetwarm.lab.faults;

import fleetwarm.client.Address;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.net.Endpoint;
import fleetwarm.lab.net.Pipe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Carries all traffic of local nodes, so that links can be slowed and cut and names can move. Each
 * node's JVM gets a hosts file that leads every member's name to a loopback address of its own,
 * which is how the switchboard knows who is calling.
 */
final class Switchboard implements Nodes.Wiring, AutoCloseable {
  private static final int BACKLOG = 1_024;

  final Endpoint clients = new Endpoint();

  private final Path folder;
  private final List<Integer> ports;
  private final Map<Integer, Endpoint> named = new ConcurrentHashMap<>();
  private final Map<Endpoint, Integer> members = new ConcurrentHashMap<>();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool(Switchboard::daemon);

  /** {@code folder} gets the hosts files. */
  Switchboard(Path folder, int nodes) throws IOException {
    this.folder = folder;
    ports =
        Address.parseList(String.join(",", Loopback.freeAddresses(nodes))).stream()
            .map(Address::port)
            .toList();
    plugIn(clients);
    for (int node = 0; node < nodes; node++) {
      moveName(node);
    }
  }

  Endpoint machine(int node) {
    return named.getOrDefault(node, clients);
  }

  /** Leads a member's name to a new machine. Connections that are open stay where they are. */
  void moveName(int node) throws IOException {
    Endpoint machine =
        new Endpoint("127.0.1." + (members.size() + 1), Loopback.freeAddresses(1).get(0));
    members.put(machine, node);
    plugIn(machine);
    named.put(node, machine);
  }

  void mend() {
    members.keySet().forEach(Endpoint::mend);
    clients.mend();
  }

  @Override
  public List<String> addresses() {
    return ports.stream().map(port -> clients.gateway + ":" + port).toList();
  }

  @Override
  public void connect(int node, ProcessBuilder process) throws IOException {
    Endpoint machine = machine(node);
    List<String> hosts = IntStream.range(0, ports.size()).mapToObj(i -> "member" + i).toList();
    List<String> names =
        IntStream.range(0, ports.size()).mapToObj(i -> hosts.get(i) + ":" + ports.get(i)).toList();
    Path file = folder.resolve("hosts-" + machine.gateway);
    Files.writeString(file, machine.gateway + " " + String.join(" ", hosts) + "\n");
    process.environment().put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=\"" + file + "\"");
    process.command().addAll(List.of("--listen", machine.listen, "--advertise", names.get(node)));
    process.command().addAll(List.of("--peers", String.join(",", names)));
  }

  private void plugIn(Endpoint caller) throws IOException {
    for (int node = 0; node < ports.size(); node++) {
      ServerSocket listener =
          new ServerSocket(ports.get(node), BACKLOG, InetAddress.getByName(caller.gateway));
      listeners.add(listener);
      int member = node;
      threads.execute(() -> accept(listener, caller, member));
    }
  }

  private void accept(ServerSocket listener, Endpoint caller, int member) {
    try {
      while (true) {
        Socket incoming = listener.accept();
        Endpoint stale = caller.stale;
        Endpoint callee =
            stale != null && members.getOrDefault(stale, -1) == member ? stale : machine(member);
        threads.execute(() -> putThrough(incoming, caller, callee));
      }
    } catch (IOException closed) {
      // The run is over.
    }
  }

  private void putThrough(Socket incoming, Endpoint caller, Endpoint callee) {
    Address target = Address.parseList(callee.listen).get(0);
    try {
      // The caller's handshake was with the switchboard, and took no round trip.
      Thread.sleep(2L * (caller.delayMs + callee.delayMs));
      Socket outgoing = new Socket(target.host(), target.port());
      incoming.setTcpNoDelay(true);
      outgoing.setTcpNoDelay(true);
      new Pipe(incoming, caller, outgoing, callee).start(threads);
      new Pipe(outgoing, callee, incoming, caller).start(threads);
    } catch (IOException | InterruptedException nobodyThere) {
      Pipe.close(incoming);
    }
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "switchboard");
    thread.setDaemon(true);
    return thread;
  }

  @Override
  public void close() {
    listeners.forEach(Pipe::close);
    threads.shutdownNow();
  }
}
