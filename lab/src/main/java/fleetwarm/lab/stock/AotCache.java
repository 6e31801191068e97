package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The JDK's own remedy for slow starts: classes and profiles from a training run. */
public final class AotCache {
  private AotCache() {}

  /**
   * Trains until the compilers are idle, unless an earlier command has, and returns a JVM that must
   * use the result.
   */
  public static Jvm train(Jvm jvm, Checked work, Notebook notebook, Patience patience)
      throws IOException, InterruptedException {
    Path file =
        Workspace.keep(
            notebook.place("aot-cache", jvm, work.job()),
            draft ->
                patience.untilSteady(
                    "AOT training",
                    List.of(jvm.withOptions("-XX:AOTCacheOutput=" + draft).plain(work))));
    return jvm.withOptions("-XX:AOTMode=on", "-XX:AOTCache=" + file);
  }
}
