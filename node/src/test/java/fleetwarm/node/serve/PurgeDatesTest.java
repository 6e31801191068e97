package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeDatesTest {
  private static final Hash BUILD = Hash.of(new byte[1]);

  private long nowMs;

  @Test
  void ageMs_afterARestart_countsOnlyTheTimeThatIsKnown(@TempDir Path folder) throws Exception {
    BlockingQueue<Runnable> commits = new LinkedBlockingQueue<>();
    try (RocksDisk disk = new RocksDisk(folder, commits::add, line -> {})) {
      Store store = new Store(disk);
      ReplicaThread replica = new ReplicaThread(Runnable::run, null, store);
      Workshop shop =
          new Workshop(store.shelf(), null, replica, null, null, null, null, () -> nowMs, null);
      PurgeDates dates = new PurgeDates(shop, "first boot");
      store.raiseEpoch(new BuildId(BUILD, Epochs.after(0, /* isPurge= */ true)));
      store.flush();
      commits.take().run();

      nowMs += 5_000;
      assertThat(dates.ageMs(BUILD)).isEqualTo(5_000);
      dates.save();
      store.flush();
      commits.take().run();
      nowMs += 60_000;

      assertThat(new PurgeDates(shop, "first boot").ageMs(BUILD)).isEqualTo(65_000);
      assertThat(new PurgeDates(shop, "second boot").ageMs(BUILD)).isEqualTo(5_000);
      assertThat(Odometer.thisBoot().strip()).hasSize(36);
    }
  }
}
