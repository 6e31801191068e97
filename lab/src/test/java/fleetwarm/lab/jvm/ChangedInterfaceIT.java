package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A class that has lost an interface since its caller was compiled, and kept the one above it. */
class ChangedInterfaceIT {
  private static final String CALLER =
      """
      class Caller {
        static Wide held = new Box();

        static int size(int i) {
          Wide wide = new Box();
          return i % 2 == 0 ? 0 : wide.size();
        }
        static int sizeOfHeld(int i) {
          return i % 2 == 0 ? 0 : held.size();
        }
      }
      """;
  private static final String FACE = "interface Face { int size(); }";
  private static final String WIDE = "interface Wide extends Face {}";
  private static final String BOX = "class Box implements %s { public int size() { return 3; } }";
  private static final String[] CALLS = {"Caller.size", "Caller.sizeOfHeld"};
  private static final String THROWN = "java.lang.IncompatibleClassChangeError";

  /** Not compared with plain java, because the code of its compilers makes those calls. */
  @Test
  void java_receiverLackedTheInterfaceInTheSeederToo_throwsAsTheInterpreterDoes() throws Exception {
    try (Stage stage = new Stage()) {
      Guest guest = stage.compile("classes", CALLER, FACE, WIDE, BOX.formatted("Wide"));
      takeInterfaceAway(stage);
      guest.seed(CALLS);

      Jvm instance = guest.instance();

      for (String method : CALLS) {
        instance.awaitCachedCode(method);
        assertThat(instance.callCached(method, 2)).startsWith(THROWN);
      }
    }
  }

  @Test
  void java_receiverHadTheInterfaceInTheSeeder_refusesTheCodeAndThrows() throws Exception {
    try (Stage stage = new Stage()) {
      Guest guest = stage.compile("classes", CALLER, FACE, WIDE, BOX.formatted("Wide"));
      String fingerprint = guest.seed(CALLS).fingerprint();
      takeInterfaceAway(stage);
      guest.copyFrom(fingerprint, List.of("Caller."));

      Jvm instance = guest.instance();

      for (String method : CALLS) {
        instance.awaitExplanation(method, "it expected that Box has the shape");
        assertThat(instance.call(method, 2)).startsWith(THROWN);
      }
    }
  }

  private static void takeInterfaceAway(Stage stage) throws Exception {
    stage.javac(List.of("-d", "classes", "-cp", "classes"), List.of(BOX.formatted("Face")));
  }
}
