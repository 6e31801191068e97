package fleetwarm.node.sim;

import fleetwarm.node.disk.Batch;
import fleetwarm.node.disk.Disk;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A disk in memory, whose commits take time and may be cut short. */
final class SimDisk implements Disk {
  boolean slow;
  boolean full;
  long hangsUntilMs;

  private final World world;
  private final SimNode node;
  private NavigableMap<byte[], byte[]> pairs = empty();

  /** Only with the planted bug: what the page cache has written back. */
  private NavigableMap<byte[], byte[]> writtenBack = empty();

  SimDisk(World world, SimNode node) {
    this.world = world;
    this.node = node;
  }

  static NavigableMap<byte[], byte[]> empty() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  NavigableMap<byte[], byte[]> copy() {
    return new TreeMap<>(pairs);
  }

  void restore(NavigableMap<byte[], byte[]> copy) {
    pairs = new TreeMap<>(copy);
    writtenBack = new TreeMap<>(copy);
  }

  void losePower() {
    if (world.bug == Bug.ACKNOWLEDGE_BEFORE_FSYNC) {
      restore(writtenBack);
    }
  }

  @Override
  public byte[] get(byte[] key) {
    return pairs.get(key);
  }

  @Override
  public boolean contains(byte[] key) {
    return pairs.containsKey(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, Visitor visitor) {
    for (Map.Entry<byte[], byte[]> pair : pairs.tailMap(from).entrySet()) {
      int differsAt = Arrays.mismatch(pair.getKey(), prefix);
      if ((differsAt >= 0 && differsAt < prefix.length)
          || !visitor.visit(pair.getKey(), pair.getValue())) {
        return;
      }
    }
  }

  /** A crash may come before the write, or between the write and the word that it is done. */
  @Override
  public void commit(Batch batch, Runnable whenDurable) {
    long syncMs = Math.max(world.skewed(slow ? 1_500 : 20), hangsUntilMs - world.nowMs());
    if (world.bug == Bug.ACKNOWLEDGE_BEFORE_FSYNC) {
      apply(batch, pairs);
      node.after(0, whenDurable);
      node.after(20, () -> apply(batch, writtenBack));
      return;
    }
    node.after(
        syncMs,
        () -> {
          apply(batch, pairs);
          node.after(world.skewed(5), whenDurable);
        });
  }

  private static void apply(Batch batch, NavigableMap<byte[], byte[]> to) {
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put put) {
        to.put(put.key(), put.value());
      } else if (change instanceof Batch.Delete delete) {
        to.remove(delete.key());
      } else if (change instanceof Batch.DeleteRange range) {
        to.subMap(range.from(), range.to()).clear();
      }
    }
  }

  /** Old disks here are snapshots of the device, which look like the original. */
  @Override
  public long placeId() {
    return 0;
  }

  @Override
  public long freeBytes() {
    return full ? 0 : Long.MAX_VALUE;
  }
}
