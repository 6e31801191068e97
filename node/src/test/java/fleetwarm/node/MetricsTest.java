package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.replica.Quotas;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricsTest {
  @TempDir Path folder;

  @Test
  void peerLag_peerNeverSeen_growsPastAnyAlert() throws Exception {
    try (LocalCluster cluster = new LocalCluster(folder, 3)) {
      cluster.start(0);
      String sample = "peer_lag_seconds{peer=\"" + cluster.names.get(1) + "\"}";
      LocalCluster.await("a lag of a second", () -> read(cluster, sample) > 1);
    }
  }

  @Test
  void metrics_afterAPublish_keepTheirNames() throws Exception {
    try (LocalCluster cluster = new LocalCluster(folder, 1).startAll()) {
      TestInstance.seed(cluster, "r", 1);
      assertThat(read(cluster, "ready")).isOne();
      assertThat(read(cluster, "stored_bytes")).isPositive();
      assertThat(read(cluster, "refusals_total{reason=\"full\",request=\"publish\"}")).isZero();
      assertThat(read(cluster, "request_seconds_count{request=\"publish\"}")).isPositive();
      assertThat(read(cluster, "request_seconds_bucket{request=\"publish\",le=\"+Inf\"}"))
          .isPositive();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 9999, builds, the build", "9999, 1, node, the node has reached"})
  void quota_reached_showsInLogStatusAndMetricsUntilARetire(
      long buildBytes, long diskBytes, String what, String words) throws Exception {
    try (LocalCluster cluster = new LocalCluster(folder, 1);
        CacheAdmin admin = cluster.admin()) {
      cluster.quotas = new Quotas(buildBytes, diskBytes);
      TestInstance.seed(cluster.startAll(), "r", 1);
      cluster.awaitLog("full: " + words);
      assertThat(admin.status().get(0).status().state()).startsWith("ready, but full: " + words);
      assertThat(read(cluster, "full{what=\"" + what + "\"}")).isOne();

      admin.retire(BUILD);
      cluster.awaitLog("there is room again");
      assertThat(admin.status().get(0).status().state()).isEqualTo("ready");
      assertThat(read(cluster, "full{what=\"" + what + "\"}")).isZero();
    }
  }

  private static double read(LocalCluster cluster, String sample) throws IOException {
    String start = "fleetwarm_node_" + sample + " ";
    return Wire.get(cluster.address(0), "/metrics")
        .lines()
        .filter(line -> line.startsWith(start))
        .mapToDouble(line -> Double.parseDouble(line.substring(start.length())))
        .findAny()
        .orElseThrow();
  }
}
