package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A class that has lost an interface since its caller was compiled, and kept the one above it. */
class ChangedInterfaceIT {
  private static final String CALLER =
      """
      class Caller {
        static int size(int i) {
          Wide wide = new Box();
          return i % 2 == 0 ? 0 : wide.size();
        }
      }
      """;
  private static final String FACE = "interface Face { int size(); }";
  private static final String WIDE = "interface Wide extends Face {}";
  private static final String BOX = "class Box implements %s { public int size() { return 3; } }";

  /** HotSpot's compilers make the call where its interpreter throws, so the entry must stay out. */
  @Test
  void java_receiverLacksTheNamedInterface_refusesTheCodeAndThrows() throws Exception {
    try (Stage stage = new Stage()) {
      Guest guest = stage.compile("classes", CALLER, FACE, WIDE, BOX.formatted("Wide"));
      String fingerprint = guest.seed("Caller.size").fingerprint();
      stage.javac(List.of("-d", "classes", "-cp", "classes"), List.of(BOX.formatted("Face")));
      guest.copyFrom(fingerprint, List.of("Caller."));

      Jvm instance = guest.instance();
      instance.awaitExplanation("Caller.size", "it expected that Box has the shape");

      assertThat(instance.call("Caller.size", 2))
          .startsWith("java.lang.IncompatibleClassChangeError");
    }
  }
}
