package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.LastUse;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageTest {
  private static final BuildId BUILD = new BuildId(Hash.of(new byte[] {1}), 0);

  private long nowMs = 2_000;

  @Test
  void touch_aBuildThatOnlyPeersHave_isToldToThemInEitherOrder(@TempDir Path folder)
      throws Exception {
    RocksDisk disk = new RocksDisk(folder.resolve("data"), task -> {}, line -> {}, new Waits());
    try {
      ServingContext context =
          new ServingContext(
              new Store(disk).shelf(), null, null, null, null, null, null, () -> nowMs, null);
      Usage usage = new Usage(context, () -> Instant.ofEpochMilli(nowMs));

      usage.touch(BUILD.fingerprint(), "");
      assertThat(usage.since(0)).as("anybody can ask for any fingerprint").isEmpty();
      usage.hear(new LastUse(BUILD, 1_000));
      assertThat(usage.since(0)).containsExactly(new LastUse(BUILD, 2_000));

      nowMs = 3_000;
      usage.touch(BUILD.fingerprint(), "");
      assertThat(usage.since(0)).containsExactly(new LastUse(BUILD, 3_000));
    } finally {
      disk.close();
    }
  }
}
