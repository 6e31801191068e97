package fleetwarm.lab.faults;

import fleetwarm.client.Address;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleetwarm lab faults record",
    description =
        "Loads a running test cluster and records it, while you make its nodes fail. When the time"
            + " is up, the load goes on until all nodes are ready, for 90 s at most. The made-up"
            + " builds stay in the cluster.",
    footer = "%nExample: fleetwarm lab faults record --cache a:7400,b:7400,c:7400 run.record")
final class RecordCommand implements Callable<Integer> {
  @Option(
      names = "--cache",
      paramLabel = "HOST:PORT,...",
      required = true,
      description = "Every member, each once.")
  String addresses = "";

  @Option(names = "--key-file", paramLabel = "FILE", description = "The fleet key.")
  @Nullable String keyFile;

  @Option(names = "--seconds", description = "How long the load lasts, before the audit.")
  int seconds = 120;

  @Mixin LoadOptions load = new LoadOptions();

  @Parameters(paramLabel = "FILE", description = "Where to write the record.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Address> members;
    try {
      members = Address.parseList(addresses);
    } catch (IllegalArgumentException e) {
      throw new LabException(String.valueOf(e.getMessage()));
    }
    Cache cache = new Cache(addresses, FleetKey.locate(keyFile));
    try (Scratch scratch = new Scratch();
        Recorder recorder = new Recorder(file)) {
      Replays replays = load.prepare(scratch);
      System.out.println("Loading for " + seconds + " s");
      load.run(cache, replays, recorder, running -> () -> sitOut(cache, members.size()));
    }
    return 0;
  }

  /** The audit asks each node alone, so it must not begin while one is still being repaired. */
  private void sitOut(Cache cache, int nodes) throws InterruptedException {
    Thread.sleep(1000L * seconds);
    Comeback.await(
        cache, IntStream.range(0, nodes).boxed().toList(), Loopback::isReady, node -> true);
  }
}
