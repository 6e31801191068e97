package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.lab.instance.Sandbox.Running;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What others publish must not run an idle instance out of memory. */
class BudgetIT {
  private static final int ENTRIES = 400;
  private static final int ENTRY_BYTES = 200_000;

  private static final String SOURCE =
      """
      public class Reports {
        public static String handle(String request) { return "report of " + new byte[20 << 20].length; }
      }
      """;

  @AutoClose private final Sandbox box = new Sandbox();

  BudgetIT() throws Exception {}

  @Test
  void serve_othersPublishMoreThanItsHeap_stillHasRoomForItsGuest() throws Exception {
    box.compile("classes", SOURCE);
    String cache = box.cache(Sandbox.freePort());
    box.run("replay --stats stats -cp classes Reports");
    String serve = "exec \"$0\" serve -cp classes --listen 127.0.0.1:0 Reports --cache " + cache;
    Running idle =
        box.start(
            Map.of("FLEETWARM_JAVA_OPTS", "-Xms64m -Xmx64m -Xmn16m"),
            List.of("sh", "-c", serve, Sandbox.LAUNCHER));
    String address = idle.address();
    Sandbox.await(() -> box.metric(address, "cache_reachable") > 0);

    CacheClient.Config config =
        new CacheClient.Config(
            Address.parseList(cache),
            FleetKey.read(FleetKey.locate(box.path("config/fleetwarm/fleet.key").toString())),
            Hash.parse(box.stats("stats").get("fingerprint").getAsString()),
            "");
    try (CacheClient others = CacheClient.startWithoutReceiving(config)) {
      for (int i = 0; i < ENTRIES; i++) {
        others.publish("Plugin" + i + ".call(J)J", 1, new byte[ENTRY_BYTES], List.of());
        assertThat(i % 100 < 99 ? "" : others.save(60_000)).isEmpty();
      }
    }
    Sandbox.await(() -> box.metric(address, "entries_left") > ENTRIES * 0.9);

    assertThat(box.curl(address + "/handle", "-d", "x")).isEqualTo("report of 20971520");
    assertThat(box.metric(address, "entries_held_bytes")).isLessThan(10_000_000);
  }
}
