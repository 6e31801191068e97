package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.client.Address;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Light clients count the bytes, so that the servers are timed and not the decoding. */
@Command(
    name = "downloads",
    description = "Many clients fetch the boot pack at once, from nodes, nginx and etcd in turn.",
    showDefaultValues = true)
final class Downloads extends Scenario {
  /** Sizes of the values that etcd holds the pack in. Its best layout is the one to compare. */
  private static final int[] ETCD_VALUE_BYTES = {128 << 10, 8 << 20};

  private static final String ROW = "%-16s%16s%10s%16s%10s%n";
  private static final int PAUSE_MS = 500;

  /** So many of the first rounds show a server that is new, and of the last one that is warm. */
  private static final int SAMPLE = 7;

  @Option(names = "--clients", description = "Downloads at once.")
  int clients = 800;

  @Option(names = "--rounds", description = "Herds for each server. The first finds it cold.")
  int rounds = SAMPLE;

  private record Server(
      String name,
      List<Address> addresses,
      DoubleSupplier cpuSeconds,
      Function<Address, CompletableFuture<Long>> download) {}

  @Override
  void run(Stage stage) throws IOException, InterruptedException {
    stage.seed(0, SyntheticBuild.ROUTINES);
    Sealer sealer = new Sealer(stage.key);
    ByteWriter body = new ByteWriter();
    boot(sealer, stage.addresses.get(0), piece -> body.raw(ByteBufUtil.getBytes(piece))).join();
    byte[] pack = body.toByteArray();
    System.out.printf("%,d clients fetch %,d bytes each%n", clients, pack.length);

    List<Server> servers = new ArrayList<>();
    List<Rival> rivals = new ArrayList<>();
    servers.add(
        new Server(
            "fleetwarm",
            stage.addresses,
            stage.nodes::cpuSeconds,
            at -> boot(sealer, at, piece -> {})));
    try {
      if (Rival.isInstalled("nginx")) {
        Rival nginx = Rival.nginx(stage, pack, stage.serverCores);
        rivals.add(nginx);
        servers.add(new Server("nginx", nginx.addresses, nginx::cpuSeconds, at -> get(at)));
      }
      if (Rival.isInstalled("etcd")) {
        Rival etcd = Rival.etcd(stage);
        rivals.add(etcd);
        for (int valueBytes : ETCD_VALUE_BYTES) {
          servers.add(loadEtcd(etcd, pack, valueBytes));
        }
      }
      compare(servers, pack.length);
    } finally {
      rivals.forEach(Rival::close);
    }
    System.out.printf("peak resident memory of a node: %s MB%n", format(stage.peakNodeMb(), 0));
  }

  private void compare(List<Server> servers, int packBytes) throws InterruptedException {
    if (servers.size() > 1) {
      herd(servers.get(1), packBytes); // Warms this process, which would slow the first server.
    }
    double[][] p99s = new double[servers.size()][rounds];
    double[][] cpuMs = new double[servers.size()][rounds];
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < servers.size(); i++) {
        Server server = servers.get(i);
        Thread.sleep(PAUSE_MS);
        double before = server.cpuSeconds().getAsDouble();
        p99s[i][round] = herd(server, packBytes);
        cpuMs[i][round] = (server.cpuSeconds().getAsDouble() - before) * 1e3;
      }
    }
    System.out.printf(
        ROW, "medians of " + SAMPLE, "first: CPU (ms)", "p99 (ms)", "last: CPU (ms)", "p99 (ms)");
    int last = Math.max(0, rounds - SAMPLE);
    for (int i = 0; i < servers.size(); i++) {
      System.out.printf(
          ROW,
          servers.get(i).name(),
          median(cpuMs[i], 0),
          median(p99s[i], 0),
          median(cpuMs[i], last),
          median(p99s[i], last));
    }
  }

  private static String median(double[] byRound, int first) {
    return format(Figures.median(Arrays.stream(byRound).skip(first).limit(SAMPLE)), 0);
  }

  /** Returns the 99th percentile of the milliseconds from the herd's start to a whole pack. */
  private double herd(Server server, int packBytes) {
    long startNs = System.nanoTime();
    List<CompletableFuture<Double>> times = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      Address address = server.addresses().get(i % server.addresses().size());
      times.add(
          server
              .download()
              .apply(address)
              .orTimeout(Stage.PATIENCE_MS, TimeUnit.MILLISECONDS)
              .thenApply(
                  bytes -> {
                    // Each node's answer starts with a few bytes of its own.
                    if (bytes < packBytes * 0.999) {
                      throw new LabException(server.name() + " sent only " + bytes + " bytes");
                    }
                    return (System.nanoTime() - startNs) / 1e6;
                  }));
    }
    return Figures.percentile(times.stream().mapToDouble(CompletableFuture::join), 0.99);
  }

  static CompletableFuture<Long> boot(Sealer sealer, Address node, Consumer<ByteBuf> pieces) {
    Request request = new Request.Follow(Stage.fingerprint(0), "", Cursor.START, 0);
    return HttpCaller.connect(node)
        .thenCompose(
            caller ->
                caller
                    .post(new Outgoing(sealer, 0, request).body(), pieces)
                    .whenComplete((bytes, failure) -> caller.close()));
  }

  private static CompletableFuture<Long> get(Address nginx) {
    return HttpCaller.connect(nginx)
        .thenCompose(
            caller -> caller.download("/pack").whenComplete((bytes, failure) -> caller.close()));
  }

  private static Server loadEtcd(Rival etcd, byte[] pack, int valueBytes) {
    String folder = "pack-" + valueBytes;
    Map<String, byte[]> values = new LinkedHashMap<>();
    for (int at = 0; at < pack.length; at += valueBytes) {
      values.put(
          folder + "/" + at, Arrays.copyOfRange(pack, at, Math.min(pack.length, at + valueBytes)));
    }
    EtcdCaller loader = EtcdCaller.connect(etcd.addresses.get(0)).join();
    loader.put(values).join();
    loader.close();
    return new Server(
        "etcd, " + values.size() + (values.size() == 1 ? " key" : " keys"),
        etcd.addresses,
        etcd::cpuSeconds,
        at ->
            EtcdCaller.connect(at)
                .thenCompose(
                    caller ->
                        caller
                            .readFolder(folder)
                            .whenComplete((bytes, failure) -> caller.close())));
  }
}
