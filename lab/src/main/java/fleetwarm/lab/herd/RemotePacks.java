package fleetwarm.lab.herd;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Receiver;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Times a real client's reading of packs, which may be those of real builds. */
@Command(name = "packs", description = "Reads each build's pack in turn, and prints the time.")
final class RemotePacks implements Callable<Integer> {
  @Mixin RemoteOptions stored = new RemoteOptions();

  @Parameters(paramLabel = "FINGERPRINT", arity = "1..*", description = "As status prints it.")
  List<String> fingerprints = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    SyntheticCache cache = stored.open();
    for (String hex : fingerprints) {
      Counter counter = new Counter();
      long startMs = System.currentTimeMillis();
      var config = new CacheClient.Config(cache.addresses, cache.key, Hash.parse(hex), "");
      try (CacheClient client = CacheClient.start(config, counter)) {
        if (!counter.booted.await(SyntheticCache.PATIENCE_MS, TimeUnit.MILLISECONDS)) {
          throw new LabException("a pack did not come: " + client.counters().problem());
        }
        System.out.printf(
            "%s: %d entries, %d bytes, %d ms%n",
            hex,
            counter.entries.get(),
            client.counters().packBytes(),
            System.currentTimeMillis() - startMs);
      }
    }
    return 0;
  }

  private static final class Counter implements Receiver {
    final CountDownLatch booted = new CountDownLatch(1);
    final AtomicInteger entries = new AtomicInteger();

    @Override
    public void received(List<Received> batch) {
      entries.addAndGet(batch.size());
    }

    @Override
    public void booted() {
      booted.countDown();
    }
  }
}
