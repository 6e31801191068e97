package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.ORDER;
import static fleetwarm.lab.jvm.SeededShop.PRICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ways to start and end a JVM, and the commands that look into it. */
class JavaCommandIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  private static final String READER = "a reader.key";
  private static final String INSTALLED = "my tools";

  @BeforeAll
  static void install() throws Exception {
    assertThat(fleetwarm("keygen", "--reader", READER).status()).isZero();
    String copy =
        "mkdir -p \"$1/lib\"; cp -r \"$0/conf\" \"$0/fleetwarm\" \"$1\"; cp -r \"$0/lib/hotspot\" \"$1/lib\"";
    String home = Path.of(Sandbox.LAUNCHER).getParent().toString();
    assertThat(
            shop.stage
                .box
                .start(Map.of(), List.of("sh", "-ec", copy, home, INSTALLED))
                .endInput()
                .err())
        .isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void module_startsWarm() throws Exception {
    shop.asModule().seed(ORDER, PRICE);
    shop.asModule().assertWarmAndRight(ORDER, PRICE);
  }

  @Test
  @Execution(CONCURRENT)
  void readersKey_startsWarm() throws Exception {
    shop.with().withOptions("--key-file", READER).assertWarmAndRight(ORDER);
  }

  @Test
  @Execution(CONCURRENT)
  void readersKey_withSeed_saysSoAtOnceAndCompilesNothing() throws Exception {
    Guest guest = shop.with().withOptions("--key-file", READER);
    Jvm seeder = guest.seeder();

    seeder.awaitCachedCode(ORDER);

    assertThat(seeder.running().err()).contains("--seed needs the fleet key").hasLineCount(1);
    guest.assertSameAsPlain(seeder);
    assertThat(seeder.stat("compiled_locally")).isZero();
  }

  @Test
  @Execution(CONCURRENT)
  void installedUnderAPathWithSpaces_startsWarm() throws Exception {
    Guest guest = shop.with();
    Jvm instance = guest.instanceBy(shop.stage.box.path(INSTALLED + "/fleetwarm").toString());

    instance.awaitCachedCode(ORDER);

    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void exitStatus_isTheServices() throws Exception {
    Jvm instance = shop.with().instance();
    instance.awaitCachedCode(ORDER);

    instance.running().send("shop.Shop.exit 1\n");

    assertThat(instance.end().status()).isEqualTo(42);
    assertThat(instance.stat("installed_from_cache")).isPositive();
    assertThat(shop.stage.guest("Absent").instance().end().status()).isEqualTo(1);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"TERM, 143", "HUP, 129", "INT, 130"})
  void signal_endsTheJvmAndWritesStatistics(String signal, int status) throws Exception {
    // Under nohup or in the background, any JVM inherits that a signal is ignored.
    Jvm instance = shop.with().instanceBy("env", "--default-signal", Sandbox.LAUNCHER);
    instance.awaitCachedCode(ORDER);
    Process process = instance.running().process();

    shop.stage.box.start(Map.of(), List.of("sh", "-c", "kill -s " + signal + " " + process.pid()));

    assertThat(process.waitFor(Sandbox.PROMPT_END_S, TimeUnit.SECONDS)).as("ends").isTrue();
    assertThat(process.exitValue()).isEqualTo(status);
    assertThat(instance.stat("installed_from_cache")).isPositive();
  }

  @Test
  @Execution(CONCURRENT)
  void explain_speaksOfTheJvmsOwnCompilers() throws Exception {
    Jvm instance = shop.with().instance();
    instance.awaitExplanation(ORDER, "runs code from the cache");
    instance.awaitExplanation(SeededShop.STAMP, "it has another value");
    String pid = "" + instance.running().process().pid();

    assertThat(fleetwarm("explain", "--pid", pid).out())
        .containsPattern("(?s)Of \\d+ methods .* are left to the JVM's own compilers")
        .doesNotContain("routines and loops", "all that it names");
    assertThat(fleetwarm("explain", "--pid", pid, "Shop.refund").out()).contains("not in use yet");
    assertThat(fleetwarm("explain", "--pid", pid, "Shop.exit").out()).contains("no entry");
    instance.end();
  }

  @Test
  @Execution(CONCURRENT)
  void inspect_byNameOrFingerprintAndPartOfAMethod() throws Exception {
    Result byName = inspect("--name", SeededShop.NAME, "Shop.price");

    assertThat(byName.out())
        .as(byName.err())
        .contains("routine  shop.Shop.price(I)I in app", "shop.Shop$Tax.on(I)I has the bytecode")
        .doesNotContain("no claim names");
    assertThat(inspect("--build", shop.fingerprint, "Shop.price").out()).isEqualTo(byName.out());
    assertThat(inspect("--name", SeededShop.NAME, "Shop.order").out())
        .containsPattern(
            "assumptions, which HotSpot watches \\(\\d+\\):\n  (every|no|\\S+ has no) ");
    assertThat(inspect("--name", SeededShop.NAME, "shop.").out()).contains("routines match", ORDER);
  }

  @Test
  @Execution(CONCURRENT)
  void inspect_unknownNameOrMethod_fails() throws Exception {
    assertThat(inspect("--name", "shop-2", "order").err()).contains("no build is named 'shop-2'");
    assertThat(inspect("--name", SeededShop.NAME, "absent").err()).contains("no entry for absent");
  }

  private static Result inspect(String option, String build, String method) throws Exception {
    return fleetwarm("inspect", "--cache", shop.stage.cache, option, build, method);
  }

  private static Result fleetwarm(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add(0, Sandbox.LAUNCHER);
    return shop.stage.box.start(Map.of("JAVA_HOME", shop.stage.jdk.toString()), command).endInput();
  }
}
