package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.badcache.BadCache;
import fleetwarm.lab.badcache.BadCache.Fault;
import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An instance against each kind of bad cache. {@code fleetwarm lab bad-cache} times the same. */
class BadCacheIT {
  @AutoClose private static Sandbox box;
  private static String node;

  @BeforeAll
  static void seed() throws Exception {
    box = new Sandbox();
    box.compile("classes", Sandbox.PRICES);
    node = "127.0.0.1:" + Sandbox.freePort();
    box.run("keygen config/fleetwarm/fleet.key");
    box.start("node --data data --peers 127.0.0.1:1 --advertise 127.0.0.1:1 --listen " + node);
    Sandbox.await(() -> box.run("status --cache " + node).status() == 0);
    box.seed("classes", node);
  }

  @ParameterizedTest
  @EnumSource
  void replay_cacheNeverWorks_answersCompilesAndExits(Fault fault) throws Exception {
    try (BadCache bad = new BadCache(fault, node, box.path(""))) {
      Result result =
          start(bad, "replay --stats " + fault)
              .send(Sandbox.requests())
              .endInputWithin(Sandbox.PROMPT_END_S);

      assertThat(result.out()).isEqualTo(Sandbox.prices(3));
      assertThat(result.status()).isZero();
      assertThat(result.err().lines().count()).isLessThanOrEqualTo(1);
      assertThat(box.stat(fault.name(), "compiled_locally")).isPositive();
      assertThat(box.stat(fault.name(), "installed_from_cache")).isZero();
      assertThat(box.stat(fault.name(), "published_saved")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"LOOKUP_HANGS", "NAME_SERVER_SILENT"})
  void serve_cacheAwayThenBack_saysSoOnceAndUsesItAgain(Fault fault) throws Exception {
    try (BadCache bad = new BadCache(fault, node, box.path(""))) {
      Running serve = start(bad, "serve --listen 127.0.0.1:0");
      String address = serve.address();
      assertThat(box.curl(address + "/ready")).isEqualTo("ok\n");
      Sandbox.await(() -> serve.err().contains("cache"));
      assertThat(box.metric(address, "cache_reachable")).isZero();
      assertThat(serve.err().lines().filter(line -> line.contains("cache"))).hasSize(1);

      bad.heal();

      box.awaitCachedCode(address);
      Sandbox.await(() -> box.metric(address, "cache_reachable") == 1);
      serve.terminate();
    }
  }

  private static Running start(BadCache bad, String words) throws Exception {
    String script = "exec \"$0\" " + words + " -cp classes --cache " + bad.address() + " Prices";
    return box.start(bad.environment(), List.of("sh", "-c", script, Sandbox.LAUNCHER));
  }
}
