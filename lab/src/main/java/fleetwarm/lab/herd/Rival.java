package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.support.LabException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** nginx or an etcd cluster, on the nodes' cores and disk. */
final class Rival implements AutoCloseable {
  private static final int READY_TIMEOUT_MS = 30_000;

  final List<Address> addresses;

  private final Stage stage;
  private final Path folder;
  private final List<Process> processes = new ArrayList<>();

  private Rival(Stage stage) throws IOException {
    this.stage = stage;
    folder = Files.createTempDirectory(stage.scratch.folder(), "rival-");
    addresses = Address.parseList(String.join(",", Loopback.freeAddresses(stage.nodes.count())));
  }

  /** Says so if the program is missing. */
  static boolean isInstalled(String program) {
    boolean found = locate(program).findAny().isPresent();
    if (!found) {
      System.out.println(program + " is not installed, and is left out");
    }
    return found;
  }

  /** Serves the bytes as {@code /pack}, with sendfile and a worker for each core. */
  static Rival nginx(Stage stage, byte[] pack, int workers)
      throws IOException, InterruptedException {
    Rival nginx = new Rival(stage);
    Files.write(nginx.folder.resolve("pack"), pack);
    StringBuilder listen = new StringBuilder();
    nginx.addresses.forEach(at -> listen.append("listen " + at + " reuseport backlog=4096; "));
    String settings =
        """
        daemon off; user %s; worker_processes %d; pid pid;
        events { worker_connections 8192; multi_accept on; }
        http {
          access_log off; sendfile on; tcp_nopush on; open_file_cache max=8;
          client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
          uwsgi_temp_path tmp; scgi_temp_path tmp;
          server { %s root .; location /ready { return 200; } }
        }
        """
            .formatted(System.getProperty("user.name"), workers, listen);
    Files.writeString(nginx.folder.resolve("nginx.conf"), settings);
    nginx.launch("nginx", List.of("-p", nginx.folder + "/", "-c", "nginx.conf", "-e", "stderr"));
    nginx.awaitReady("/ready");
    return nginx;
  }

  static Rival etcd(Stage stage) throws IOException, InterruptedException {
    Rival etcd = new Rival(stage);
    List<String> peers = Loopback.freeAddresses(etcd.addresses.size());
    List<String> members =
        IntStream.range(0, peers.size())
            .mapToObj(i -> "m" + i + "=http://" + peers.get(i))
            .toList();
    for (int i = 0; i < peers.size(); i++) {
      etcd.launch(
          "etcd",
          List.of(
              "--name=m" + i,
              "--data-dir=" + etcd.folder.resolve("m" + i),
              "--listen-client-urls=http://" + etcd.addresses.get(i),
              "--advertise-client-urls=http://" + etcd.addresses.get(i),
              "--listen-peer-urls=http://" + peers.get(i),
              "--initial-advertise-peer-urls=http://" + peers.get(i),
              "--initial-cluster=" + String.join(",", members),
              "--max-request-bytes=" + (10 << 20),
              "--quota-backend-bytes=" + (8L << 30),
              "--logger=zap",
              "--log-level=error"));
    }
    etcd.awaitReady("/health");
    return etcd;
  }

  double cpuSeconds() {
    return processes.stream()
        .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
        .mapToDouble(
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3)
        .sum();
  }

  @Override
  public void close() {
    for (Process process : processes) {
      process.descendants().toList().forEach(ProcessHandle::destroy);
      process.destroy();
    }
    processes.forEach(process -> process.onExit().join());
  }

  private static Stream<Path> locate(String program) {
    String path = System.getenv().getOrDefault("PATH", "") + File.pathSeparator + "/usr/sbin";
    return Stream.of(path.split(File.pathSeparator))
        .map(directory -> Path.of(directory, program))
        .filter(Files::isExecutable);
  }

  private void launch(String program, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(stage.pin);
    command.add(locate(program).findFirst().orElseThrow().toString());
    command.addAll(arguments);
    processes.add(
        stage.scratch.start(
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))));
  }

  private void awaitReady(String path) throws IOException, InterruptedException {
    long deadlineMs = System.currentTimeMillis() + READY_TIMEOUT_MS;
    for (Address address : addresses) {
      while (!Loopback.says200(address.toString(), path)) {
        if (System.currentTimeMillis() > deadlineMs) {
          throw new LabException(
              "a rival is not ready:\n" + Files.readString(folder.resolve("log")));
        }
        Thread.sleep(100);
      }
    }
  }
}
