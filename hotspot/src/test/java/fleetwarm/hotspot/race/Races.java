package fleetwarm.hotspot.race;

import fleetwarm.client.CacheClient;
import fleetwarm.client.ProfileStore;
import fleetwarm.hotspot.fingerprint.Declared;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.fingerprint.Launch;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.seeder.Seeder;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.Division;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.cli.Evidence;
import java.io.File;
import java.lang.instrument.Instrumentation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** The JVM of {@link InstallRacesTest}. It is its own agent and its own seeder. */
public final class Races {
  private static @Nullable Instrumentation given;

  private Races() {}

  public static void premain(String options, Instrumentation instrumentation) {
    given = instrumentation;
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(Races::fail);
    Instrumentation instrumentation = Objects.requireNonNull(given);
    Draft entry = seed(instrumentation);
    // From now on, all optimized code is that entry's.
    VmFlags.set("UseCompiler", 0);
    int installs =
        arguments[0].equals("steps")
            ? new Steps(entry, instrumentation).runAll()
            : new Storm(entry, instrumentation).run();
    System.out.println("installs: " + installs);
  }

  static Fingerprint build() {
    Launch launch =
        new Launch(
            System.getProperties(),
            variable -> "",
            List.of(),
            new Declared(List.of(), List.of(), List.of()),
            Long.MAX_VALUE);
    return new Fingerprint(launch, "", new File("absent.jar"), Map.of(), /* seeds= */ true);
  }

  private static Draft seed(Instrumentation instrumentation) throws Exception {
    OneEntryCache cache = new OneEntryCache(null);
    Callable<CacheClient.Config> noNodes =
        () -> {
          throw new IllegalStateException("there are no nodes");
        };
    Seeder seeder =
        new Seeder(
            new Seeder.Setup(
                List.of(),
                build(),
                new Evidence(),
                /* awaitsOperator= */ false,
                new Division("", /* divides= */ false),
                new ProfileStore(noNodes),
                System.err,
                new Standing(
                    (state, why) -> {
                      if (state == State.UNABLE) {
                        fail(Thread.currentThread(), new IllegalStateException(why));
                      }
                    }),
                new MemoryBudget()),
            new Sharing.Wiring(cache, () -> {}));
    Copy copy = new Copy();
    while (cache.entry == null) {
      for (int i = 0; i < 50; i++) {
        copy.check();
      }
      seeder.work(System.nanoTime());
      Thread.sleep(5);
    }
    seeder.close();
    seeder.finish(Seeder.Exit.OTHER);
    return cache.entry;
  }

  private static void fail(Thread thread, Throwable thrown) {
    System.out.println("in " + thread.getName());
    thrown.printStackTrace(System.out);
    Runtime.getRuntime().halt(1);
  }
}
