package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;

class ChannelsTest {
  private static final Hash BUILD = Hash.of(new byte[] {1});

  private long nowMs;

  @Test
  void beat_tooManyChannels_closesIdleOnesBeforeAnOlderThatBoots(@TempDir Path folder)
      throws Exception {
    try (RocksDisk disk = new RocksDisk(folder, Runnable::run, line -> {}, new Waits());
        Spool spool =
            new Spool(folder, Quotas.STANDARD, 4_096, disk::freeBytes, () -> nowMs, disk.waits())) {
      Channels channels = new Channels(contextThatDoesNoWork(new Store(disk), spool));
      channels.follow(boot());
      Channel booting = channels.of(BUILD, "");
      nowMs++;
      Channel idle = channels.of(BUILD, "idle");
      for (int cohort = 0; cohort < 300; cohort++) {
        nowMs++;
        channels.of(BUILD, "idle " + cohort);
      }

      channels.beat(() -> {});

      assertThat(channels.of(BUILD, "")).isSameAs(booting);
      assertThat(channels.of(BUILD, "idle")).isNotSameAs(idle);
    }
  }

  private ServingContext contextThatDoesNoWork(Store store, Spool spool) {
    Executor never = task -> {};
    ReplicaThread replica = new ReplicaThread(never, null, store);
    Resources room = new Resources(Quotas.STANDARD, Budgets.STANDARD, spool);
    return new ServingContext(
        store.shelf(), null, replica, never, never, never, room, () -> nowMs, NOPLogger.NOP_LOGGER);
  }

  private static Poll boot() {
    Reply unheard =
        (Reply)
            Proxy.newProxyInstance(
                Reply.class.getClassLoader(),
                new Class<?>[] {Reply.class},
                (proxy, method, arguments) -> false);
    return new Poll(new Request.Follow(BUILD, "", Cursor.START, 0), null, 0, unheard);
  }
}
