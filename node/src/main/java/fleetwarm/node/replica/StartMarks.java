package fleetwarm.node.replica;

/**
 * Remembers, outside the disk, the starts that no peer has seen. Nothing else shows that a disk was
 * set back to the clean stop before such a start.
 */
public interface StartMarks {
  /** Marks a start that follows the run, and returns whether it is the first to do so. */
  boolean leaveAfter(long run);

  void clearAfter(long run);
}
