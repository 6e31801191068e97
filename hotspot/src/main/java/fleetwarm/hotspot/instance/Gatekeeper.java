package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Sharing;

/**
 * The loop of the gate's thread. The VM reports no events, so it looks: less often as less happens.
 */
final class Gatekeeper {
  private static final long SHORTEST_PAUSE_NS = 8_000_000;
  private static final long LONGEST_PAUSE_NS = 500_000_000;

  /** A look that finds so many changes came late. */
  private static final int BUSY = 24;

  private final World world;
  private final Sharing<World> sharing;
  private final Methods methods;
  private long pauseNs = SHORTEST_PAUSE_NS;
  private long nextLookNs = System.nanoTime();
  private long nextSearchNs = nextLookNs;
  private long searchPauseNs = 10 * SHORTEST_PAUSE_NS;
  long lookNs;

  Gatekeeper(World world, Sharing<World> sharing, Methods methods) {
    this.world = world;
    this.sharing = sharing;
    this.methods = methods;
  }

  /** Does all that is due, and returns for how long nothing more will be. */
  long work() {
    long nowNs = System.nanoTime();
    if (sharing.hasWork()) {
      drain();
    }
    if (nowNs - nextSearchNs >= 0 && world.vm.seekLoaders()) {
      searchPauseNs = Math.min(searchPauseNs * 5 / 4, 20 * LONGEST_PAUSE_NS);
      nextSearchNs = nowNs + searchPauseNs;
    }
    if (nowNs - nextLookNs >= 0) {
      look();
    }
    return Math.min(nextLookNs - System.nanoTime(), pauseNs);
  }

  private void look() {
    long startNs = System.nanoTime();
    int changes = methods.poll(sharing);
    world.progress.changed();
    long tookNs = System.nanoTime() - startNs;
    lookNs += tookNs;
    drain();
    pauseNs =
        Math.clamp(
            changes >= BUSY ? pauseNs / 2 : pauseNs * 9 / 8, SHORTEST_PAUSE_NS, LONGEST_PAUSE_NS);
    nextLookNs = System.nanoTime() + pauseNs;
  }

  private void drain() {
    boolean more = true;
    while (more) {
      more = sharing.work(System.nanoTime());
    }
  }
}
