package fleetwarm.lab.herd;

import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Saves the builds that a {@link RemoteShare} follows. */
@Command(name = "fill", description = "Saves the stored builds.", showDefaultValues = true)
final class RemoteFill implements Callable<Integer> {
  private static final int SAVERS = 16;

  @Mixin RemoteOptions stored = new RemoteOptions();

  @Override
  public Integer call() throws Exception {
    SyntheticCache cache = stored.open();
    AtomicInteger next = new AtomicInteger();
    Parallel.run(
        SAVERS,
        saver -> {
          for (int n = next.getAndIncrement(); n < stored.builds; n = next.getAndIncrement()) {
            cache.save(n, stored.routinesOf(n));
          }
        });
    return 0;
  }
}
