package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeDatesTest {
  private static final Hash BUILD = Hash.of(new byte[1]);

  private long nowMs;
  private Instant wallTime = Instant.ofEpochSecond(1_000);

  @Test
  void ageMs_clockStepsForward_isNoHigher(@TempDir Path folder) throws Exception {
    BlockingQueue<Runnable> commits = new LinkedBlockingQueue<>();
    try (RocksDisk disk = new RocksDisk(folder, commits::add, line -> {})) {
      Store store = new Store(disk);
      ReplicaThread replica = new ReplicaThread(Runnable::run, null, store);
      Workshop shop =
          new Workshop(store.shelf(), null, replica, null, null, null, null, () -> nowMs, null);
      PurgeDates dates = new PurgeDates(shop, () -> wallTime);
      store.raiseEpoch(new BuildId(BUILD, Epochs.after(0, /* isPurge= */ true)));
      store.flush();
      commits.take().run();

      nowMs += 5_000;
      wallTime = wallTime.plusSeconds(3_600);

      assertThat(dates.ageMs(BUILD)).isEqualTo(5_000);
    }
  }
}
