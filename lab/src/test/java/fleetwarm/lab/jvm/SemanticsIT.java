package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Where the language leaves room, or Graal takes some, cached code does as plain java does. */
class SemanticsIT {
  private static final String[] METHODS = {
    "Semantics.reciprocals",
    "Semantics.rootOfZero",
    "Semantics.functions",
    "Semantics.boxes",
    "Semantics.heldBoxes",
    "Semantics.sentinel",
    "Semantics.annotated",
    "Semantics.reassigned"
  };

  @AutoClose private static Stage stage;
  private static Guest guest;
  private static Jvm seeder;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("classes", Stage.source("Semantics.java")).withFlags("-ea");
    Guest rewriter = stage.guest("-cp", "classes", "Semantics", "classes/Semantics$Counter.class");
    assertThat(rewriter.plain().end().status()).isZero();
    seeder = guest.seeder();
    for (String method : METHODS) {
      seeder.call(method, Guest.HOT);
    }
    seeder.call("Semantics.tableSize", 1);
    seeder.call("Semantics.tableSize", Guest.HOT);
    assertThat(seeder.end().status()).isZero();
    assertThat(seeder.stats().keySet()).doesNotContain("not_shared_failed", "not_shared_address");
  }

  @ParameterizedTest
  @FieldSource("METHODS")
  void java_cachedCode_answersAsPlainJava(String method) throws Exception {
    guest.assertWarmAndRight(method);
  }

  @Test
  void java_withoutTheIntrinsicsOfMath_runsAsPlainJava() throws Exception {
    Jvm instance =
        guest.withFlags("-XX:+UnlockDiagnosticVMOptions", "-XX:-InlineMathNatives").instance();
    instance.call("Semantics.functions", 20);
    Sandbox.await(() -> instance.running().err().contains("running as plain java: a flag"));
    assertThat(instance.end().status()).isZero();
  }

  @Test
  void seed_annotatedMethod_initializesNoneOfItsValues() throws Exception {
    assertThat(seeder.running().out()).doesNotContain("an initializer ran");
  }

  /** Each call would leave the code for the interpreter, at a thousand times its cost. */
  @Test
  void java_calledOftenByAnInitializerThatItWaitsFor_givesTheCodeUp() throws Exception {
    Jvm instance = guest.instance();
    instance.call("Semantics.tableSize", 1);
    instance.awaitCachedCode("Semantics.tableSize");
    Sandbox.await(
        () -> {
          instance.call("Semantics.tableSize", 200);
          return !instance.runsCachedCode("Semantics.tableSize");
        });
    assertThat(instance.call("Semantics.tableSize", 3)).startsWith("9 #");
  }

  @Test
  void java_finalStaticThatAMethodSets_isReadEachTime() throws Exception {
    Jvm instance = guest.instance();
    instance.awaitCachedCode("Semantics.reassigned");
    instance.call("Semantics.reassign", 3);
    instance.callCached("Semantics.reassigned", 10);
    guest.assertSameAsPlain(instance);
  }
}
