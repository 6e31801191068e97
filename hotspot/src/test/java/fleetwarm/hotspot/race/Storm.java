package fleetwarm.hotspot.race;

import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.memory.NativeMemory;
import fleetwarm.hotspot.receiver.Receiver;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Sharing;
import java.lang.instrument.Instrumentation;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * A real receiver looks without a pause, while other threads call the method, collect, load its
 * subclass, redefine it, and replace its loader.
 */
final class Storm {
  static final int ROUNDS = 12;

  private static final long FAR_NS = 1_000_000_000;

  private final OneEntryCache cache;
  private final Instrumentation instrumentation;
  private final Random random = new Random(19);
  private volatile Copy current = new Copy();

  Storm(Draft entry, Instrumentation instrumentation) throws Exception {
    this.instrumentation = instrumentation;
    cache = new OneEntryCache(entry);
  }

  /** Returns how many installs it has waited for. Others race with an upset. */
  int run() throws Exception {
    Receiver receiver =
        new Receiver(new Sharing.Wiring(cache, () -> {}), new MemoryBudget(), new NativeMemory());
    repeat("receiver", 100_000, () -> receiver.work(System.nanoTime() + FAR_NS));
    repeat("caller", 10_000, () -> current.checkRoughly());
    repeat("collector", 20_000_000, System::gc);
    int installs = 0;
    for (int round = 0; round < ROUNDS; round++) {
      System.out.println("round " + round);
      current = new Copy();
      long startNs = System.nanoTime();
      while (!current.isOptimized()) {
        current.check();
        Thread.sleep(1);
      }
      long installNs = System.nanoTime() - startNs;
      installs++;
      upset(round);
      for (int kind = 0; kind < 3; kind++) {
        current = new Copy();
        current.check();
        LockSupport.parkNanos(random.nextLong(installNs));
        upset(kind);
      }
    }
    return installs;
  }

  /** The third kind is that the loader is dropped, as it is after each. */
  private void upset(int kind) throws Exception {
    current.check();
    if (kind % 3 == 0) {
      current.loadSubclass();
    } else if (kind % 3 == 1) {
      current.redefine(instrumentation);
    }
    current.check();
    Thread.sleep(2);
    current.check();
  }

  private static void repeat(String name, long pauseNs, Runnable action) {
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () -> {
              while (true) {
                action.run();
                LockSupport.parkNanos(pauseNs);
              }
            });
  }
}
