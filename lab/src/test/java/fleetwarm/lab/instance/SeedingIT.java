package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A deploy's steps, from the canary to the retirement. */
class SeedingIT {
  @AutoClose private static Sandbox box;
  private static String cache;

  @BeforeAll
  static void startCache() throws Exception {
    box = new Sandbox();
    cache = " --cache " + box.cache(Sandbox.freePort());
  }

  @Test
  void await_canaryUnderTraffic_passesAndThenTheNextStartIsWarm() throws Exception {
    box.compile("canary", Sandbox.PRICES);
    String serve = "serve -cp canary --listen 127.0.0.1:0 --name v\"1\"" + cache + " Prices";
    Running canary = box.start(serve + " --seed --run 1 --requests 5000");
    String address = canary.address();
    Sandbox.await(() -> box.run("status" + cache).out().contains("v\"1\""));
    assertThat(box.run("await --run 1 --name v\"1\" --timeout 1s" + cache).err())
        .contains("waits for 5000 requests");

    Running gate = box.start("await --run 1 --name v\"1\" --timeout 25s" + cache);
    while (gate.process().isAlive()) {
      box.curl(address + "/handle?[1-500]", "-d", "0");
    }
    assertThat(gate.endInput().out()).as(gate.err()).contains("is seeded");
    assertThat(box.curl(address + "/metrics")).contains("build_info{name=\"v\\\"1\\\"\"} 1");
    canary.process().destroyForcibly();

    Running next = box.start(serve);
    box.awaitCachedCode(next.address());
    next.terminate();
    assertThat(box.run("pin v\"1\"" + cache).status()).isZero();
    assertThat(box.run("retire v\"1\"" + cache).err()).contains("is pinned");
  }

  @Test
  void seed_healthyCache_savesEverythingAndSucceeds() throws Exception {
    box.compile("batch", Sandbox.PRICES.replace("version one", "version two"));
    String replay = "replay -cp batch --seed --name v2 --stats seeded" + cache + " Prices";
    Result result = box.start(replay).send(Sandbox.requests().repeat(20)).endInput();

    assertThat(result.err()).isEmpty();
    assertThat(result.status()).isZero();
    assertThat(box.stat("seeded", "published_saved")).isPositive();
    assertThat(box.stat("seeded", "publishes_queued")).isZero();
    assertThat(box.run("status" + cache).out()).containsPattern("\\d% +- +v2");
  }

  @Test
  void readersKey_startsWarmAndCanChangeNothing() throws Exception {
    box.compile("read", Sandbox.PRICES.replace("version one", "version three"));
    box.seed("read", cache.substring(" --cache ".length()));
    assertThat(box.run("keygen --reader reader.key").status()).isZero();
    String asReader = " --key-file reader.key" + cache;

    Running reader = box.start("serve -cp read --listen 127.0.0.1:0" + asReader + " Prices");
    box.awaitCachedCode(reader.address());
    assertThat(box.run("explain --instance " + reader.address()).status()).isZero();
    reader.terminate();

    assertThat(box.run("status" + asReader).status()).isZero();
    String node =
        "node --data other --key-file reader.key --peers 127.0.0.1:1 --listen 127.0.0.1:1";
    for (String command :
        List.of(
            "retire --keep-last 0" + asReader,
            "run -cp read --seed" + asReader + " Prices",
            node)) {
      Result refused = box.run(command);
      assertThat(refused.status()).isEqualTo(1);
      assertThat(refused.err()).contains("the key is a reader's");
    }
  }

  @Test
  void seed_deadCache_answersRightlyAndFails() throws Exception {
    box.compile("lost", Sandbox.PRICES);
    String options = " -cp lost --name v3 --cache 127.0.0.1:" + Sandbox.freePort() + " Prices";
    Running seeder = box.start("replay --seed" + options).send(Sandbox.requests());
    seeder.process().getOutputStream().close();

    Result ordinary = box.start("replay" + options).send(Sandbox.requests()).endInput();
    assertThat(ordinary.status()).isZero();
    assertThat(ordinary.err()).contains("may not have seeded 'v3'");

    Result result = seeder.endInput();
    assertThat(result.out()).isEqualTo(Sandbox.prices(3));
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.err()).contains("seeding failed", "not saved", "refused");
  }
}
