package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.util.HashMap;
import java.util.Map;

/**
 * Which files a launch named when the JVM started. They are read only once a node has answered, and
 * by then a deploy may have put others in their place.
 */
final class Start implements Roots {
  private final long startedAtMs;
  private final Map<File, Inode> roots = new HashMap<>();

  Start(long startedAtMs) {
    this.startedAtMs = startedAtMs;
  }

  @Override
  public void addEntry(File entry) {
    Inode inode = Inode.of(entry);
    if (inode != null) {
      roots.put(entry, inode);
    }
  }

  @Override
  public void addTree(File root) {
    addEntry(root);
  }

  /** Tells whether each path still leads where it did. A folder may have gained logs and data. */
  boolean rootsAreInPlace() {
    for (Map.Entry<File, Inode> root : roots.entrySet()) {
      Inode then = root.getValue();
      Inode now = Inode.of(root.getKey());
      if (now == null || !now.equals(then) || (now.isFile() && now.changedNs != then.changedNs)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Tells whether a file or a link was made, written or moved since the start, or a folder moved. A
   * time that has not come yet is another machine's, and tells nothing.
   */
  boolean isNew(Inode inode) {
    long changedMs = inode.changedNs / 1_000_000;
    return changedMs >= startedAtMs
        && changedMs <= System.currentTimeMillis()
        && !(inode.isFolder() && inode.changedNs == inode.writtenNs);
  }
}
