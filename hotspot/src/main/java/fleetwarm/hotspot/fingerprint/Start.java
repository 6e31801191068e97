package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which files a launch named when the JVM started. They are read only once a node has answered, and
 * by then a deploy may have put others in their place.
 */
final class Start implements Roots {
  private static final int MOST_LINKS = 40;

  /** A smaller difference between two clocks may come from a pause between their readings. */
  private static final long LEAST_STEP_MS = 1_000;

  /** By the kernel's clock, as it stood then. */
  private final long startedAtMs;

  private final long notedAtMs = Inode.nowMs();
  private final long notedAtNs = System.nanoTime();
  private final Map<File, Inode> roots = new HashMap<>();
  private final Set<File> steps = new HashSet<>();
  private @Nullable File swapped;
  private boolean hasForeignClock;

  /** Takes the time by the JVM's clock. */
  Start(long startedAtMs) {
    this.startedAtMs = startedAtMs - stepOf(System.currentTimeMillis() - notedAtMs);
  }

  @Override
  public void addEntry(File entry) {
    Inode inode = Inode.of(entry);
    if (inode != null) {
      roots.put(entry, inode);
      checkWayTo(entry, 0);
      hasForeignClock |= !Inode.isDatedHere(entry);
    }
  }

  @Override
  public void addTree(File root) {
    addEntry(root);
  }

  /** Tells whether a root's times may be a file server's, and so cannot show a later deploy. */
  boolean hasForeignClock() {
    return hasForeignClock;
  }

  /** A path that no longer leads where it did, or null. A folder may have gained logs and data. */
  @Nullable File movedRoot() throws IOException {
    for (Map.Entry<File, Inode> root : roots.entrySet()) {
      Inode then = root.getValue();
      Inode now = Inode.of(root.getKey());
      if (now == null || !now.equals(then)) {
        return root.getKey();
      }
      if (now.isFile()
          && now.changedNs != then.changedNs
          && !OpenJars.isUnchanged(root.getKey(), now)) {
        return root.getKey();
      }
    }
    return swapped;
  }

  /**
   * Tells whether a file or a link was made, written or moved since the start, or a folder moved.
   */
  boolean isNew(File file, Inode inode) {
    if (!isSinceStart(inode.changedNs)) {
      return false;
    }
    if (!inode.isFolder()) {
      return true;
    }
    // A container's file system changes every folder above a file that is written. A move also
    // writes to the folder's parent.
    Inode parent = Inode.of(new File(file, ".."));
    return inode.changedNs != inode.writtenNs && parent != null && isSinceStart(parent.writtenNs);
  }

  boolean isSinceStart(long timeNs) {
    return isSinceStart(timeNs / 1_000_000, Inode.nowMs());
  }

  /**
   * If the clock has been set meanwhile, a time may be of either setting. One that has not come yet
   * is another machine's, and tells nothing.
   */
  boolean isSinceStart(long timeMs, long nowMs) {
    long stepMs = stepOf(nowMs - notedAtMs - (System.nanoTime() - notedAtNs) / 1_000_000);
    return (timeMs >= startedAtMs && timeMs <= nowMs - stepMs)
        || (timeMs - stepMs >= startedAtMs && timeMs <= nowMs);
  }

  private static long stepOf(long differenceMs) {
    return Math.abs(differenceMs) < LEAST_STEP_MS ? 0 : differenceMs;
  }

  /** A new link or a moved folder, in a path or in what its links lead to; or null. */
  @Nullable File newStepTo(File end) {
    List<File> paths = new ArrayList<>(List.of(end));
    for (int i = 0; i < paths.size() && i <= MOST_LINKS; i++) {
      for (File step = paths.get(i); step != null; step = step.getParentFile()) {
        Inode inode = steps.contains(step) ? null : Inode.at(step);
        if (inode != null && !inode.isFile() && isNew(step, inode)) {
          return step;
        }
        if (inode != null && inode.isLink()) {
          paths.add(Inode.targetOf(step));
        }
      }
    }
    return null;
  }

  /** The service runs already, so a link or a folder on the way may have been swapped by now. */
  private void checkWayTo(File end, int links) {
    for (File step = end; step != null && steps.add(step); step = step.getParentFile()) {
      Inode inode = Inode.at(step);
      if (inode != null && !inode.isFile()) {
        swapped = isNew(step, inode) ? step : swapped;
        if (inode.isLink() && links < MOST_LINKS) {
          checkWayTo(Inode.targetOf(step), links + 1);
        }
      }
    }
  }
}
