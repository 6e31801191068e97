package fleetwarm.node.disk;

import java.util.ArrayList;
import java.util.List;

/** Changes that reach the disk together and in order. */
public final class Batch {
  /** One change. */
  public sealed interface Change {}

  /** Sets a key. */
  public record Put(byte[] key, byte[] value) implements Change {}

  /** Removes a key. */
  public record Delete(byte[] key) implements Change {}

  /** Removes the keys from {@code from} up to, and without, {@code to}. */
  public record DeleteRange(byte[] from, byte[] to) implements Change {}

  private final List<Change> changes = new ArrayList<>();
  private long bytes;

  public void put(byte[] key, byte[] value) {
    changes.add(new Put(key, value));
    bytes += key.length + value.length;
  }

  public void delete(byte[] key) {
    changes.add(new Delete(key));
  }

  public void deleteRange(byte[] from, byte[] to) {
    changes.add(new DeleteRange(from, to));
  }

  public List<Change> changes() {
    return changes;
  }

  /** The size of the keys and values put. */
  public long bytes() {
    return bytes;
  }
}
