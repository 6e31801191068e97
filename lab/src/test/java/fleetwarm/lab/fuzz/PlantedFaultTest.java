package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import fleetwarm.lab.fuzz.process.Audit;
import fleetwarm.runtime.claims.ConstantValue;
import fleetwarm.runtime.claims.ExactClass;
import fleetwarm.runtime.claims.Initialized;
import fleetwarm.runtime.claims.PluginDigest;
import fleetwarm.runtime.claims.SameObject;
import fleetwarm.runtime.claims.SoleTarget;
import fleetwarm.runtime.claims.Unwritten;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the tests can fail: each check is taken out of a copy of the product in turn. */
class PlantedFaultTest {
  static final Patch NO_WATCH = Patch.ignoring("fleetwarm.claims.Cell", "on", Object.class);

  static List<Arguments> kinds() {
    return List.of(
        arguments(
            Initialized.class,
            InitializationTrapsTest.class,
            "initializer_thatRanInThePublisherStillRunsInTheConsumer"),
        arguments(
            SoleTarget.class,
            HierarchyTrapsTest.class,
            "call_defaultMethodChangesTargetWithoutDeclaration"),
        arguments(ConstantValue.class, ConstantTrapsTest.class, "staticFinal_differsOnlyInItsBits"),
        arguments(Unwritten.class, ConstantTrapsTest.class, "flag_flipsAfterItWasFolded"),
        arguments(
            ExactClass.class, ConstantTrapsTest.class, "constantObject_hasAnotherClassOrIsNull"),
        arguments(
            SameObject.class,
            ConstantTrapsTest.class,
            "identity_equalObjectsAreTheSameOnlyInSomeProcesses"),
        arguments(
            PluginDigest.class,
            HierarchyTrapsTest.class,
            "call_expectedTargetIsAnAbsentOrDifferentPlugin"));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void droppingAKindOfClaim_givesAWrongOutput(Class<?> kind, Class<?> test, String method)
      throws ReflectiveOperationException {
    assertThat(new PatchedProduct(List.of(dropping(kind))).failureOf(test, method))
        .hasMessageContaining("of the output");
  }

  @Test
  void skippingTheWatch_failsTheAudit() throws ReflectiveOperationException {
    assertThat(
            new PatchedProduct(List.of(NO_WATCH))
                .failureOf(ConstantTrapsTest.class, "flag_flipsAfterItWasFolded"))
        .hasMessageStartingWith("audit:");
  }

  @Test
  void skippingTheFingerprintComparison_givesAWrongOutput() throws ReflectiveOperationException {
    Patch patch = Patch.alwaysEqual("fleetwarm.protocol.SegmentReader", "read");

    assertThat(
            new PatchedProduct(List.of(patch))
                .failureOf(GateTrapsTest.class, "pack_ofABuildThatDiffersInOneDigitIsRefused"))
        .hasMessageContaining("is '1', not '2'");
  }

  /** Elsewhere the audit runs at every step. Here it runs inside each install and each change. */
  @Test
  void audit_afterEveryInstallAndChangeOfFact_findsNothing() throws ReflectiveOperationException {
    List<Patch> hooks =
        List.of(
            audited("fleetwarm.sharing.Gate", "install"),
            audited("fleetwarm.runtime.model.Field", "set"),
            audited("fleetwarm.runtime.model.Modules", "beginInitialization"),
            audited("fleetwarm.runtime.model.Modules", "endInitialization"));

    assertThat(
            new PatchedProduct(hooks)
                .failureOf(DifferentialTest.class, "check_moreProgramsUnderAFullAudit"))
        .isNull();
  }

  static Patch dropping(Class<?> kind) {
    return Patch.ignoring("fleetwarm.claims.ClaimTree", "add", kind);
  }

  private static Patch audited(String className, String method) {
    return Patch.thenCalling(className, method, Audit.class, "now");
  }
}
