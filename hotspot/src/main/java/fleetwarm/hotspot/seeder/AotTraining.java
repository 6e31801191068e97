package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.wire.Child;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.cli.CannotSeed;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the launcher make and publish an AOT cache of the classes that a seeder's traffic has loaded.
 * The launcher asks for that by having the JVM list them. A build is seeded without one too, so a
 * failure is only logged.
 */
final class AotTraining {
  private static final String DRAFTS = "fleetwarm.drafts";
  private static final String ENDING = ".classes";

  private final Supplier<Hash> build;
  private final PrintStream log;
  private @Nullable File classList = listOfTheLauncher();
  private @Nullable Child maker;

  AotTraining(Supplier<Hash> build, PrintStream log) {
    this.build = build;
    this.log = log;
  }

  private static @Nullable File listOfTheLauncher() {
    long text = Raw.word(VmFlags.addressOf("DumpLoadedClassList"));
    File list = new File(text == 0 ? "" : Raw.text(text));
    return list.getPath().endsWith(ENDING) && String.valueOf(list.getParent()).endsWith(DRAFTS)
        ? list
        : null;
  }

  /** The first call, which must come once the traffic is enough, starts the work. */
  void begin() {
    if (classList != null) {
      File engine = (File) ((Supplier<?>) AotTraining.class.getClassLoader()).get();
      String launcher = engine.getParent() + "/../../fleetwarm";
      try {
        maker =
            Child.beside(
                List.of(
                    launcher,
                    "prepare",
                    "--aot-from",
                    classList.getPath(),
                    "--aot-for",
                    build.get().toString()),
                CannotSeed.VARIABLES);
      } catch (IOException e) {
        log.println("fleetwarm: cannot make an AOT cache: " + e.getMessage());
      }
      classList = null;
    }
  }

  /** It begins the work if that is still to do. */
  boolean isDone() {
    begin();
    reap();
    return maker == null;
  }

  void reap() {
    if (maker != null && maker.status() != Child.RUNNING) {
      maker = null;
    }
  }

  void close() {
    if (maker != null) {
      maker.stop();
      maker = null;
    }
  }
}
