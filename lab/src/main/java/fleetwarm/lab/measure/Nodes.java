package fleetwarm.lab.measure;

import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cache of real node processes on this machine, which starts empty and can be made to fail. */
public final class Nodes {
  /** How nodes and clients reach each other. */
  public interface Wiring {
    /** Each node's address, for clients. */
    List<String> addresses();

    /** Adds a node's own address and its peers' to its command. */
    default void connect(int node, ProcessBuilder process) throws IOException {
      String peers = String.join(",", addresses());
      process.command().addAll(List.of("--listen", addresses().get(node), "--peers", peers));
    }
  }

  private static final int READY_TIMEOUT_S = 90;
  private static final int POLL_MS = 50;
  private static final String KEY_FILE = "fleet.key";

  private final Scratch scratch;
  private final List<String> program;
  private final Path folder;
  private final List<String> addresses;
  private final Cache cache;
  private final Wiring wiring;
  private final Path[] disks;
  private final Process[] processes;
  private final double[] cpuSecondsOfKilled;

  private Nodes(Scratch scratch, Wiring wiring, Path keyFile, List<String> pin, String launcher)
      throws IOException {
    this.scratch = scratch;
    program = Stream.concat(pin.stream(), Stream.of(launcher, "node")).toList();
    folder = Files.createTempDirectory(scratch.folder(), "nodes-");
    this.wiring = wiring;
    addresses = wiring.addresses();
    int count = addresses.size();
    disks =
        IntStream.range(0, count)
            .mapToObj(node -> folder.resolve("node-" + node))
            .toArray(Path[]::new);
    cache = new Cache(String.join(",", addresses), keyFile);
    processes = new Process[count];
    cpuSecondsOfKilled = new double[count];
  }

  /**
   * Returns once every node is ready. They share a key that lasts as long as the scratch folder.
   */
  public static Nodes start(Scratch scratch, int count) throws IOException, InterruptedException {
    return start(scratch, count, scratch.folder().resolve(KEY_FILE));
  }

  /** Returns once every node is ready. Creates the key file if it is missing. */
  public static Nodes start(Scratch scratch, int count, Path keyFile)
      throws IOException, InterruptedException {
    return start(scratch, count, keyFile, List.of());
  }

  /** Puts {@code pin}, such as {@link Cores#pinToAll}, before each node's command. */
  public static Nodes start(Scratch scratch, int count, Path keyFile, List<String> pin)
      throws IOException, InterruptedException {
    List<String> addresses = Loopback.freeAddresses(count);
    return start(scratch, () -> addresses, keyFile, pin);
  }

  public static Nodes start(Scratch scratch, Wiring wiring, Path keyFile, List<String> pin)
      throws IOException, InterruptedException {
    FleetKey.readOrCreate(keyFile);
    return new Nodes(scratch, wiring, keyFile, pin, Launcher.script()).launchAll();
  }

  /** One empty node of any version. */
  public static Nodes startOne(Scratch scratch, String launcher)
      throws IOException, InterruptedException {
    List<String> addresses = Loopback.freeAddresses(1);
    Path keyFile = Files.createTempDirectory(scratch.folder(), "").resolve(KEY_FILE);
    FleetKey.readOrCreate(keyFile);
    return new Nodes(scratch, () -> addresses, keyFile, List.of(), launcher).launchAll();
  }

  /**
   * Starts one node on a copy of what {@link #endInto} left in a folder, which may be nothing yet.
   */
  public static Nodes resume(Scratch scratch, Path kept) throws IOException, InterruptedException {
    return resume(scratch, kept, Launcher.script());
  }

  /** The same for any version. */
  public static Nodes resume(Scratch scratch, Path kept, String launcher)
      throws IOException, InterruptedException {
    FleetKey.readOrCreate(kept.resolve(KEY_FILE));
    Nodes nodes = new Nodes(scratch, alone(), kept.resolve(KEY_FILE), List.of(), launcher);
    Folders.copy(kept.resolve("disk"), nodes.data(0));
    return nodes.launchAll();
  }

  /** One node whose own name leads nowhere, so that no client gets around a proxy before it. */
  public static Nodes startHidden(Scratch scratch) throws IOException, InterruptedException {
    return start(scratch, alone(), scratch.folder().resolve(KEY_FILE), List.of());
  }

  private static Wiring alone() throws IOException {
    String address = Loopback.freeAddresses(1).get(0);
    return new Wiring() {
      @Override
      public List<String> addresses() {
        return List.of(address);
      }

      /** A disk belongs to its members' names. No peer calls this one, so it can stay. */
      @Override
      public void connect(int node, ProcessBuilder process) {
        String name = "127.0.0.1:1";
        process
            .command()
            .addAll(List.of("--listen", address, "--advertise", name, "--peers", name));
      }
    };
  }

  /** Kills the node that {@link #resume} started on an empty folder, and copies its disk there. */
  public void endInto(Path kept) throws IOException, InterruptedException {
    killAll();
    Folders.copy(data(0), kept.resolve("disk"));
  }

  private Nodes launchAll() throws IOException, InterruptedException {
    for (int node = 0; node < count(); node++) {
      launch(node);
    }
    for (int node = 0; node < count(); node++) {
      awaitReady(node);
    }
    return this;
  }

  public Cache cache() {
    return cache;
  }

  public int count() {
    return processes.length;
  }

  public boolean isRunning(int node) {
    return processes[node].isAlive();
  }

  public double cpuSeconds() {
    return IntStream.range(0, count()).mapToDouble(this::cpuSeconds).sum();
  }

  /** The CPU time of all the processes that this node has been. */
  public double cpuSeconds(int node) {
    return cpuSecondsOfKilled[node] + (isRunning(node) ? Usage.cpuSeconds(processes[node]) : 0);
  }

  /** Of the process that is running now. */
  public double peakResidentMb(int node) {
    return Usage.peakResidentMb(processes[node]);
  }

  /** As {@code kill -9} does. */
  public void kill(int node) throws InterruptedException {
    cpuSecondsOfKilled[node] = cpuSeconds(node);
    processes[node].destroyForcibly().waitFor();
  }

  public void killAll() throws InterruptedException {
    for (int node = 0; node < count(); node++) {
      kill(node);
    }
  }

  /** Does not wait for the node to catch up. */
  public void startIfDead(int node) throws IOException {
    if (!isRunning(node)) {
      launch(node);
    }
  }

  /** Kills the node and empties its disk. */
  public void wipe(int node) throws IOException, InterruptedException {
    kill(node);
    Folders.delete(data(node));
  }

  /** Starts the node anew on an empty disk, and returns its old process, which goes on. */
  public Process reschedule(int node) throws IOException {
    Process old = processes[node];
    disks[node] = Files.createTempDirectory(folder, "node-" + node + "-");
    launch(node);
    return old;
  }

  /** Sends a signal such as STOP or CONT. */
  public void signal(int node, String name) throws IOException, InterruptedException {
    if (isRunning(node)) {
      String command = "kill -s " + name + " " + processes[node].pid();
      new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor();
    }
  }

  private void launch(int node) throws IOException {
    List<String> command = new ArrayList<>(program);
    command.addAll(List.of("--data", data(node).toString()));
    command.addAll(List.of("--key-file", cache.keyFile().toString()));
    ProcessBuilder process = new ProcessBuilder(command);
    wiring.connect(node, process);
    processes[node] =
        scratch.start(
            process
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile())));
  }

  private void awaitReady(int node) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(READY_TIMEOUT_S);
    while (!Loopback.isReady(addresses.get(node))) {
      if (!isRunning(node) || System.nanoTime() > deadlineNs) {
        throw new LabException("node " + node + " is not ready:\n" + Files.readString(log(node)));
      }
      Thread.sleep(POLL_MS);
    }
  }

  public Path data(int node) {
    return disks[node];
  }

  private Path log(int node) {
    return folder.resolve("node-" + node + ".log");
  }
}
