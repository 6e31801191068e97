package fleetwarm.lab.jvm;

import java.nio.file.Files;

/** The jar of {@code Handle}, an agent through which a guest can weave and redefine classes. */
final class LentAgent {
  private static final String JAR = "handle.jar";

  private LentAgent() {}

  /** Returns its path. The class itself must be compiled with the guest. */
  static String build(Stage stage) throws Exception {
    Files.writeString(
        Files.createDirectories(stage.box.path("handle/META-INF")).resolve("MANIFEST.MF"),
        "Premain-Class: Handle\nAgent-Class: Handle\nCan-Redefine-Classes: true\n");
    stage.box.jar("handle", JAR, 0);
    return JAR;
  }
}
