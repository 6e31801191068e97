package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Running;
import fleetwarm.lab.measure.Loopback;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An instance that reaches one node of three can save nothing, which must not go unnoticed. */
class MinorityCacheIT {
  @AutoClose private final Sandbox box = new Sandbox();
  private final List<String> nodes = Loopback.freeAddresses(3);
  private final String status = "status --key-file key --cache " + String.join(",", nodes);

  MinorityCacheIT() throws Exception {
    box.compile("classes", Sandbox.PRICES);
    box.run("keygen key");
    Files.writeString(box.path("inside"), "127.0.0.1 node.invalid\n");
    Files.writeString(box.path("outside"), "");
    List<String> names = nodes.stream().map(at -> at.replace("127.0.0.1", "node.invalid")).toList();
    for (int i = 0; i < nodes.size(); i++) {
      start(
          "inside",
          "node --key-file key --peers %s --advertise %s --listen %s --data data%d"
              .formatted(String.join(",", names), names.get(i), nodes.get(i), i));
    }
    Sandbox.await(() -> box.run(status).status() == 0);
  }

  @Test
  void serve_cacheNamesOneNodeOfThree_showsInLogMetricsAndStatus() throws Exception {
    Running instance = serve("outside");
    String address = instance.address();
    Sandbox.await(
        () -> {
          box.curl(address + "/handle?[1-500]", "-d", "0");
          return instance.err().contains("name only 1 of its 3 nodes");
        });

    assertThat(box.metric(address, "cache_minority")).isOne();
    assertThat(box.metric(address, "published_saved")).isZero();
    Sandbox.await(() -> box.run(status).out().contains("names a minority of the nodes"));
    Running tool =
        start("outside", "status --key-file key --cache %1$s,%1$s,%1$s".formatted(nodes.get(0)));
    assertThat(tool.endInput().out()).contains("names only 1 of the 3 nodes");
  }

  @Test
  void serve_theOthersAnswerUnderTheirOwnNames_saves() throws Exception {
    String address = serve("inside").address();
    Sandbox.await(
        () -> {
          box.curl(address + "/handle?[1-500]", "-d", "0");
          return box.metric(address, "published_saved") > 0;
        });

    assertThat(box.metric(address, "cache_minority")).isZero();
  }

  private Running serve(String hosts) throws Exception {
    String options =
        " --listen 127.0.0.1:0 --key-file key --cache %1$s,%1$s,%1$s".formatted(nodes.get(0));
    return start(hosts, "serve -cp classes" + options + " Prices");
  }

  private Running start(String hosts, String words) throws Exception {
    return box.start(
        Map.of("FLEETWARM_JAVA_OPTS", "-Djdk.net.hosts.file=" + box.path(hosts)),
        List.of("sh", "-c", "exec \"$0\" " + words, Sandbox.LAUNCHER));
  }
}
