package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A class that has lost an interface since its caller was compiled, and kept the one above it. */
class ChangedInterfaceIT {
  private static final String CALLER =
      """
      class Caller {
        static String size(int i) {
          Wide wide = new Box();
          return i % 2 == 0 ? "even" : "size " + wide.size();
        }
      }
      """;
  private static final String FACE = "interface Face { int size(); }";
  private static final String WIDE = "interface Wide extends Face {}";
  private static final String BOX = "class Box implements %s { public int size() { return 3; } }";

  /** Not compared with plain java, because C1's code makes that call too. */
  @Test
  void java_receiverLacksTheNamedInterface_throwsAsTheInterpreterDoes() throws Exception {
    try (Stage stage = new Stage()) {
      Guest guest = stage.compile("classes", CALLER, FACE, WIDE, BOX.formatted("Wide"));
      stage.javac(List.of("-d", "classes", "-cp", "classes"), List.of(BOX.formatted("Face")));
      guest.seed("Caller.size");

      Jvm instance = guest.instance();
      instance.awaitCachedCode("Caller.size");

      assertThat(instance.call("Caller.size", 2))
          .startsWith("java.lang.IncompatibleClassChangeError");
    }
  }
}
