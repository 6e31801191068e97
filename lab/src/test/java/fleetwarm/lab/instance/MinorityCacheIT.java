package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Running;
import fleetwarm.lab.measure.Loopback;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An instance that is given one node of three can save nothing, which must not go unnoticed. */
class MinorityCacheIT {
  @AutoClose private final Sandbox box = new Sandbox();

  MinorityCacheIT() throws Exception {}

  @Test
  void serve_cacheNamesOneNodeOfThree_showsInLogMetricsAndStatus() throws Exception {
    box.compile("classes", Sandbox.PRICES);
    box.run("keygen key");
    List<String> nodes = Loopback.freeAddresses(3);
    String all = String.join(",", nodes);
    for (int i = 0; i < nodes.size(); i++) {
      box.start(
          "node --key-file key --peers %s --listen %s --data data%d"
              .formatted(all, nodes.get(i), i));
    }
    String status = "status --key-file key --cache " + all;
    Sandbox.await(() -> box.run(status).status() == 0);

    // With fewer addresses than members it would ask for the others.
    String options =
        " --listen 127.0.0.1:0 --key-file key --cache %1$s,%1$s,%1$s".formatted(nodes.get(0));
    Running instance = box.start("serve -cp classes" + options + " Prices");
    String address = instance.address();
    Sandbox.await(
        () -> {
          box.curl(address + "/handle?[1-500]", "-d", "0");
          return instance.err().contains("name only 1 of its 3 nodes");
        });

    assertThat(box.metric(address, "cache_minority")).isOne();
    assertThat(box.metric(address, "published_saved")).isZero();
    Sandbox.await(() -> box.run(status).out().contains("names a minority of the nodes"));
  }
}
