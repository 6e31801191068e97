package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Running;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Code that an instance discards while its cache is away is of no use to the fleet either. */
class DiscardedCodeIT {
  private static final String SOURCE =
      """
      public class Rates {
        static int rate = 3;
        static long steady(long x) { for (int i = 0; i < 50; i++) x = x * 31 + i; return x; }
        static long rated(long x) { for (int i = 0; i < 50; i++) x = x * rate + i; return x; }
        public static String handle(String request) {
          if (request.equals("raise")) return "rate " + ++rate;
          for (int i = 0; i < 100; i++) { if (request.equals("rated")) rated(i); else steady(i); }
          return "done";
        }
      }
      """;

  @AutoClose private final Sandbox box = new Sandbox();

  DiscardedCodeIT() throws Exception {}

  @Test
  void serve_cacheComesBackAfterADiscard_getsOnlyTheCodeThatStillRuns() throws Exception {
    box.compile("classes", SOURCE);
    box.run("keygen " + box.path("key"));
    int port = Sandbox.freePort();
    String cache = " --key-file key --cache 127.0.0.1:" + port;
    Running instance = box.start("serve -cp classes --listen 127.0.0.1:0" + cache + " Rates");
    String address = instance.address();
    for (String request : new String[] {"rated", "steady"}) {
      double before = box.metric(address, "compiled_locally");
      Sandbox.await(
          () -> {
            box.curl(address + "/handle", "-d", request);
            return box.metric(address, "compiled_locally") > before;
          });
      box.curl(address + "/handle?[1-20]", "-d", request);
    }
    assertThat(box.curl(address + "/handle", "-d", "raise")).isEqualTo("rate 4");

    box.start("cluster --nodes 1 --data data --key-file key --port " + port).awaitOut("ready");
    Sandbox.await(() -> box.metric(address, "published_saved") > 0);
    instance.terminate();

    String inspect = "inspect -cp classes" + cache;
    assertThat(box.run(inspect + " Rates.steady(J)J").status()).isZero();
    assertThat(box.run(inspect + " Rates.rated(J)J").out()).doesNotContain("rate is");
  }
}
