package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.nio.file.Files;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** An operator finds out why an instance with another fee does not take the fleet's code. */
class ExplainIT {
  @AutoClose private static Sandbox box;
  private static String cache;
  private static String instance;

  @BeforeAll
  static void seedAndStartOddInstance() throws Exception {
    box = new Sandbox();
    box.compile("classes", Sandbox.PRICES);
    cache = box.cache(Sandbox.freePort());
    box.seed("classes", cache);
    Running odd =
        box.start(
            "serve -cp classes -Dfee=4 --public fee --listen 127.0.0.1:0 Prices --cache " + cache);
    instance = odd.address();
    Sandbox.await(() -> box.metric(instance, "entries_received") > 0);
    assertThat(Sandbox.prices(4)).startsWith(box.curl(instance + "/handle", "-d", "0") + "\n");
    assertThat(box.run("keygen other.key").status()).isZero();
  }

  @Test
  void explain_constantDiffers_namesClaimAndBothValues() throws Exception {
    Result result = box.run("explain --instance " + instance + " Prices.handle");
    assertThat(result.out()).as(result.err()).containsPattern("FEE.*3\n.*here, .*4");
    assertThat(box.run("explain --instance " + instance).out()).contains("the most routines");
    assertThat(box.curl(instance + "/metrics")).contains("refusals_total{reason=");
  }

  @Test
  void explain_otherKey_isRefusedUnlessTheFileAlsoHasTheRightOne() throws Exception {
    Result refused = box.run("explain --key-file other.key --instance " + instance);
    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.out()).isEmpty();
    assertThat(refused.err()).contains("does not have this fleet key").hasLineCount(1);

    String fleetKey = Files.readString(box.path("config/fleetwarm/fleet.key"));
    Files.writeString(box.path("both.key"), Files.readString(box.path("other.key")) + fleetKey);
    assertThat(box.run("explain --key-file both.key --instance " + instance).out()).contains("FEE");
  }

  @Test
  void inspect_byRoutineAndByName_printsCodeAndClaims() throws Exception {
    String inspect = "inspect --cache " + cache;
    Result byRoutine = box.run(inspect + " -cp classes " + Sandbox.HANDLE);
    assertThat(byRoutine.out()).as(byRoutine.err()).containsPattern("(?s)code, .*claims.*FEE");

    String name = byRoutine.out().split("\\s+")[1];
    String build = box.stats("seeder").get("fingerprint").getAsString();
    Result byName = box.run(inspect + " --build " + build + " " + name);
    assertThat(byName.out()).contains("claims");
    assertThat(byRoutine.out()).startsWith(byName.out());
  }

  @Test
  void inspect_unknownRoutineOrOtherKey_fails() throws Exception {
    String inspect = "inspect -cp classes Prices.absent()V --cache " + cache;
    assertThat(box.run(inspect).err()).contains("no entry for Prices.absent()V").hasLineCount(1);
    Result refused = box.run(inspect + " --key-file other.key");
    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.err()).contains("key").hasLineCount(1);
  }
}
