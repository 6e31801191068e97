package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/**
 * An entry needs a class that the service has not used yet. Whatever the service does before it
 * first uses that class has the effect that it has under plain java.
 */
class LateClassesIT {
  private static final String TICKET = "Tolls.ticket";
  private static final String RECEIPT = "Tolls.receipt";

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest =
        stage
            .compile("tolls", Stage.source("Tolls.java"), Stage.source("Handle.java"))
            .withFlags("-javaagent:" + LentAgent.build(stage));
    guest.withFlags("-Dopen=true").seed(TICKET, RECEIPT);
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @Test
  @Execution(CONCURRENT)
  void waitingEntry_loadsAndLinksNothing_andWakesWhenTheServiceDoes() throws Exception {
    Jvm instance = waiting();
    assertThat(instance.call("Tolls.strangers", 1)).startsWith("0 ");

    instance.call("Tolls.open", 1);

    for (String method : List.of(TICKET, RECEIPT)) {
      instance.awaitCachedCode(method);
      instance.callCached(method, 100);
    }
    assertThat(instance.call("Tolls.strangers", 1)).startsWith("2 ");
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void loadedClass_isInitializedOnlyByTheService() throws Exception {
    Jvm instance = guest.instance();
    instance.call("Tolls.loadOnly", 1);
    instance.awaitExplanation(TICKET, "Lane");

    instance.call("Tolls.configure", 1);
    instance.call("Tolls.open", 1);

    instance.awaitCachedCode(TICKET);
    assertThat(instance.call("Tolls.currency", 1)).startsWith("crowns ");
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void weaverAddedAfterBoot_changesTheClass() throws Exception {
    assertChanges("Tolls.weave");
  }

  @Test
  @Execution(CONCURRENT)
  void classPatchedBeforeFirstUse_isDefinedOnce() throws Exception {
    assertChanges("Tolls.patch");
  }

  @Test
  @Execution(CONCURRENT)
  void linkThatWouldFailAtFirst_isNotTried() throws Exception {
    Jvm instance = guest.instance();
    instance.call("Tolls.damage", 1);
    instance.awaitExplanation(TICKET, "is not there yet");

    instance.call("Tolls.mend", 1);
    instance.call("Tolls.open", 1);

    instance.awaitCachedCode(TICKET);
    assertThat(instance.callCached(TICKET, 2)).startsWith("north ");
    guest.assertSameAsPlain(instance);
  }

  /** The JVM remembers the error at the call, also once the class has come. */
  @Test
  @Execution(CONCURRENT)
  void linkThatFailedAtFirst_failsForGood() throws Exception {
    Jvm instance = waiting();
    instance.call("Tolls.damage", 1);
    instance.call("Tolls.open", 1);
    assertThat(instance.call(TICKET, 2)).contains("ClassFormatError");

    instance.call("Tolls.mend", 1);
    instance.call("Tolls.load", 1);
    instance.call("Tolls.spell", 1); // Else the entry would only wait for this literal.

    instance.awaitWords(TICKET, "thrown away");
    assertThat(instance.call(TICKET, 2)).contains("ClassFormatError");
    guest.assertSameAsPlain(instance);
  }

  private static void assertChanges(String change) throws Exception {
    Jvm instance = waiting();

    assertThat(instance.call(change, 1)).startsWith("true ");
    instance.call("Tolls.open", 1);

    instance.awaitExplanation(TICKET, "it has other bytecode");
    assertThat(instance.call(TICKET, 2)).startsWith("south ");
    guest.assertSameAsPlain(instance);
  }

  private static Jvm waiting() throws Exception {
    Jvm instance = guest.instance();
    instance.awaitExplanation(TICKET, "is not there yet");
    instance.awaitExplanation(RECEIPT, "is not there yet");
    return instance;
  }
}
