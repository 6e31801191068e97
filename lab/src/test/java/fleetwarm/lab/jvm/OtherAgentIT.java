package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.ORDER;
import static fleetwarm.lab.jvm.SeededShop.PRICE;
import static fleetwarm.lab.jvm.SeededShop.REFUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Another agent changes a method that cached code has inlined: the tax goes from a fifth to a
 * quarter.
 */
class OtherAgentIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  private static final String TOGGLE = "Rewriter.toggle";

  @BeforeAll
  static void buildAgent() throws Exception {
    Stage stage = shop.stage;
    stage.javac(
        List.of("--release", "17", "-d", "rewritten"),
        List.of(Stage.otherForm(SeededShop.source("Shop.java"))));
    stage.box.compile("agent", Stage.source("Rewriter.java"));
    Files.writeString(
        Files.createDirectory(stage.box.path("agent/META-INF")).resolve("MANIFEST.MF"),
        "Premain-Class: Rewriter\nCan-Retransform-Classes: true\n");
    stage.box.jar("agent", "agent.jar", 0);
    // An agent makes another build, so it would never meet this code.
    Guest guest = shop.with("-javaagent:agent.jar");
    assertThat(guest.fingerprint()).isNotEqualTo(shop.fingerprint);
    guest.copyFrom(shop.fingerprint, List.of("shop."));
  }

  @Test
  @Execution(CONCURRENT)
  void rewrittenAtLoad_isRightAndOtherwiseWarm() throws Exception {
    Guest guest = shop.with("-javaagent:agent.jar=now");
    Jvm instance = guest.instance();

    instance.awaitCachedCode(ORDER);
    instance.awaitExplanation(PRICE, "it has other bytecode");

    assertThat(instance.call(PRICE, 2)).startsWith("26 ");
    guest.assertSameAsPlain(instance);
  }

  /** The second method's claims about the tax were found true for the first, before the change. */
  @Test
  @Execution(CONCURRENT)
  void rewrittenLater_losesTheOldCodeAndTakesNoMoreOfIt() throws Exception {
    Guest guest = shop.with("-javaagent:agent.jar");
    Jvm instance = guest.instance();
    instance.awaitCachedCode(PRICE);
    assertThat(instance.callCached(PRICE, 2)).startsWith("21 ");

    instance.call(TOGGLE, 1);

    assertThat(instance.call(PRICE, 2)).startsWith("26 ");
    for (String method : List.of(PRICE, REFUND)) {
      instance.awaitExplanation(method, "thrown away");
      assertThat(instance.runsCachedCode(method)).isFalse();
    }
    assertThat(instance.call(REFUND, 3)).startsWith("-25 ");
    instance.awaitCachedCode(ORDER);
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void rewrittenAllTheTime_isRight() throws Exception {
    Guest guest = shop.with("-javaagent:agent.jar", "-Xmn4m");
    Jvm instance = guest.instance();
    instance.call(ORDER, Jvm.IN_USE);

    Sandbox.await(
        () -> {
          for (int i = 0; i < 3; i++) {
            instance.call(TOGGLE, 3);
            instance.call(PRICE, Jvm.IN_USE);
            instance.call(REFUND, Jvm.IN_USE);
          }
          return !instance.explain(PRICE).isEmpty() && instance.runsCachedCode(ORDER);
        });

    guest.assertSameAsPlain(instance);
    assertThat(instance.running().err()).isEmpty();
  }
}
