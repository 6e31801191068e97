package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An agent attaches to an instance, and changes what C2 has inlined or replaced by code of its own.
 * The seeder had no agent, so its C2 noted no dependency on any method.
 */
class RedefinedLaterIT {
  private static final String OTHER = "Editor.other";

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    LentAgent.build(stage);
    guest =
        stage
            .compile("editor", Stage.source("Editor.java"), Stage.source("Handle.java"))
            .withFlags("-Djdk.attach.allowAttachSelf=true", "-XX:+EnableDynamicAgentLoading");
    guest.seed("Editor.spread", "Editor.charge", OTHER);
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"Editor.spread, Editor.changeIntrinsic, 1", "Editor.charge, Editor.changeInlined, 8"})
  void changeBeforeTheInstall_keepsTheCodeOut(String method, String change, int answer)
      throws Exception {
    Jvm instance = guest.instance();

    instance.call(change, 1);

    instance.awaitExplanation(method, "it has other bytecode");
    instance.awaitCachedCode(OTHER);
    assertThat(instance.call(method, 1)).startsWith(answer + " ");
    guest.assertSameAsPlain(instance);
  }

  /** HotSpot drops all code at the first redefinition, and from then on only what depends on it. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"Editor.spread, Editor.changeIntrinsic, 1", "Editor.charge, Editor.changeInlined, 8"})
  void changeAfterTheInstall_takesTheCodeOut(String method, String change, int answer)
      throws Exception {
    Jvm instance = guest.instance();
    instance.call("Editor.changeNothing", 1);
    instance.awaitCachedCode(method);
    assertThat(instance.callCached(method, 1)).startsWith((answer - 1) + " ");

    instance.call(change, 1);

    assertThat(instance.call(method, 1)).startsWith(answer + " ");
    instance.awaitExplanation(method, "it has other bytecode");
    guest.assertSameAsPlain(instance);
  }
}
