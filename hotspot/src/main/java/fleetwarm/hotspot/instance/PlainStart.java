package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.wire.Child;
import java.io.File;
import java.io.IOException;
import java.util.List;

/** Has a node count a start that runs as plain java, by the launcher's plain_starts.c. */
final class PlainStart {
  private PlainStart() {}

  static void count(String cause, String words, File engine, OwnThreads threads) {
    int homeEnd = engine.getPath().lastIndexOf("/lib/hotspot/");
    if (homeEnd < 0) {
      return;
    }
    String launcher = engine.getPath().substring(0, homeEnd).concat("/fleetwarm");
    try {
      Child teller = new Child(List.of(launcher, "--count-plain", cause, words), List.of());
      threads.newThread("teller", teller).start();
    } catch (IOException | UnsupportedJvm | LinkageError | OutOfMemoryError uncounted) {
      // ProcessBuilder would start classes of the JDK whose settings the service may yet make.
    }
  }
}
