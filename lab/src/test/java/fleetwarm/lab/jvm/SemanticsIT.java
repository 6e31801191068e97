package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Where the language leaves room, cached code does as plain java does. */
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
  private static final String SIZE = "Semantics.tableSize";

  @AutoClose private static Stage stage;
  private static Guest guest;
  private static Jvm seeder;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("classes", Stage.source("Semantics.java")).withFlags("-ea");
    Guest rewriter = stage.guest("-cp", "classes", "Semantics", "classes/Semantics$Counter.class");
    assertThat(rewriter.plain().end().status()).isZero();
    seeder = guest.withOptions("--public", "Semantics.SENTINEL").seeder();
    seeder.call("Semantics.build", 1);
    seeder.call(SIZE, 1);
    seeder.awaitPublished(METHODS);
    seeder.awaitPublished(SIZE);
    assertThat(seeder.end().status()).isZero();
    assertThat(seeder.stats().keySet()).doesNotContain("not_shared_failed", "not_shared_address");
  }

  @Test
  void java_cachedCode_answersAsPlainJava() throws Exception {
    guest.assertWarmAndRight(METHODS);
  }

  @Test
  void java_withoutTheIntrinsicsOfMath_isAnotherBuild() throws Exception {
    Guest other = guest.withFlags("-XX:+UnlockDiagnosticVMOptions", "-XX:-InlineMathNatives");

    assertThat(other.fingerprint()).isNotEqualTo(seeder.fingerprint());
  }

  @Test
  void seed_annotatedMethod_initializesNoneOfItsValues() throws Exception {
    assertThat(seeder.running().out()).doesNotContain("an initializer ran");
  }

  /** The seeder has run all along inside of this initializer. */
  @Test
  void java_classThatTheSeederWasInitializing_isInitializedByItsFirstUse() throws Exception {
    Jvm instance = guest.instance();
    instance.call("Semantics.load", 1);
    instance.awaitExplanation(SIZE, "waits until Semantics$Table is initialized");
    instance.call("Semantics.build", 1);

    assertThat(instance.call(SIZE, 1)).isEqualTo("building");
    assertThat(instance.call(SIZE, 3)).startsWith("9 #");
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
