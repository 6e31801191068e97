package fleetwarm.hotspot.seeder;

import fleetwarm.client.CacheClient;
import fleetwarm.hotspot.aot.Attachment;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.wire.Child;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.cli.CannotSeed;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the launcher make and publish an AOT cache of the classes that a seeder's traffic has loaded.
 * The launcher asks for that by having the JVM list them. A cache that another process has put into
 * the folder is attached to the seeder's build. A build is seeded without one too, so a failure is
 * only logged.
 */
final class AotTraining {
  private static final String DRAFTS = "fleetwarm.drafts";
  private static final String ENDING = ".classes";
  private static final long LIMIT_NS = 300_000_000_000L;

  private final Supplier<Hash> build;
  private final PrintStream log;
  private final Callable<CacheClient.Config> config;
  private @Nullable File classList = listOfTheLauncher();
  private @Nullable File folder;
  private @Nullable Child maker;
  private @Nullable CacheClient attaching;
  private long beganNs = System.nanoTime();

  AotTraining(Supplier<Hash> build, Callable<CacheClient.Config> config, PrintStream log) {
    this.build = build;
    this.config = config;
    this.log = log;
    File used = fileIn("SharedArchiveFile");
    folder = used.getName().equals("fleetwarm.aot") ? used.getParentFile() : null;
  }

  private static File fileIn(String flag) {
    long text = VmFlags.exists(flag) ? Raw.word(VmFlags.addressOf(flag)) : 0;
    return new File(text == 0 ? "" : Raw.text(text));
  }

  private static @Nullable File listOfTheLauncher() {
    File list = fileIn("DumpLoadedClassList");
    return list.getPath().endsWith(ENDING) && String.valueOf(list.getParent()).endsWith(DRAFTS)
        ? list
        : null;
  }

  /** The first call, which must come once the traffic is enough, starts the work. */
  void begin() {
    if (classList != null && !VmClass.anyAreArchived()) {
      log.println(
          "fleetwarm: made no AOT cache: this JVM has no archive of classes, so a start with one would get none of its code."
              + " Give jlink --generate-cds-archive, or run 'java -Xshare:dump' with these options.");
      classList = null;
    } else if (classList != null) {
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
      folder = new File(String.valueOf(classList.getParent())).getParentFile();
      beganNs = System.nanoTime();
      classList = null;
    }
  }

  /** It begins the work if that is still to do. */
  boolean isDone() {
    begin();
    reap();
    return maker == null && attaching == null;
  }

  void reap() {
    int status = maker == null ? Child.UNKNOWN : maker.status();
    if (status != Child.RUNNING) {
      maker = null;
      // A maker that succeeds has attached its cache.
      File unattached = status == 0 ? null : folder;
      folder = null;
      attach(unattached);
    }
    if ((maker != null || attaching != null) && System.nanoTime() - beganNs > LIMIT_NS) {
      log.println("fleetwarm: the AOT cache was not saved for this build within five minutes");
      close();
    }
  }

  /** Begins that for a folder, or else sees whether it is saved. */
  private void attach(@Nullable File unattached) {
    try {
      if (unattached != null && new File(unattached, "fleetwarm.aot").exists()) {
        attaching = Attachment.begin(unattached, config.call());
      } else if (attaching != null && attaching.save(0).isEmpty()) {
        close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (Exception e) {
      log.println("fleetwarm: cannot attach the AOT cache to this build: " + e.getMessage());
    }
  }

  void close() {
    if (attaching != null) {
      attaching.close();
      attaching = null;
    }
    if (maker != null) {
      maker.stop();
      maker = null;
    }
  }
}
