package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.install.ForeignCode;
import fleetwarm.hotspot.wire.Locks;
import fleetwarm.hotspot.wire.Ports;
import fleetwarm.hotspot.wire.Sessions;
import fleetwarm.hotspot.wire.Waits;
import java.io.File;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Makes a service look ended to others, once its threads stand still and its seeder works on. */
final class Departure {
  /** So long plain java's exit waits for a thread in native code. */
  private static final long CALL_MS = 300;

  private final Libraries libraries;
  private final long beganMs;
  private boolean areCallsOver;
  private boolean hasSessions = true;
  private @Nullable Locks locks;

  Departure(ThreadGroup own, long nowMs) {
    libraries = new Libraries(own);
    beganMs = nowMs;
    Ports.release();
  }

  /**
   * Call it often. Returns false if only the end of the process can stop the service.
   *
   * @param statistics where those are yet to be written
   */
  boolean advance(long nowMs, @Nullable File statistics) {
    boolean isOverdue = nowMs - beganMs >= CALL_MS;
    if (!areCallsOver) {
      if (libraries.areInACall()) {
        return !isOverdue;
      }
      areCallsOver = true;
      locks = libraries.haveThreads() ? null : new Locks();
    }
    // A session can hold a lock too, so it waits a little for a write to end.
    if ((locks == null || locks.releaseIfQuiet() || isOverdue) && hasSessions) {
      hasSessions = false;
      // A library may yet flush through any other at the halt.
      BitSet only = ForeignCode.isOnlyTheJdks() ? null : Waits.of(libraries.threadsOutside());
      if (only != null && locks != null) {
        Waits.addAllWatched(only); // No library has a thread that could wait there.
      }
      Sessions.release(only, statistics);
    }
    return true;
  }
}
