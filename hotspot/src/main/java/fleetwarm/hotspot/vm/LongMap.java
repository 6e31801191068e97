package fleetwarm.hotspot.vm;

import org.jspecify.annotations.Nullable;

/** A map from addresses or digests, with no object for a key or an entry. */
public final class LongMap<V> {
  private long[] keys;
  private @Nullable Object[] values;
  private int size;

  public LongMap() {
    this(20);
  }

  /** With room for so many. */
  public LongMap(int expected) {
    keys = new long[Integer.highestOneBit(3 * expected + 4)];
    values = new Object[keys.length];
  }

  @SuppressWarnings("unchecked")
  public @Nullable V get(long key) {
    return (V) values[indexOf(key)];
  }

  public void put(long key, V value) {
    int index = indexOf(key);
    size += values[index] == null ? 1 : 0;
    keys[index] = key;
    values[index] = value;
    if (3 * size > 2 * keys.length) {
      grow();
    }
  }

  public int size() {
    return size;
  }

  private int indexOf(long key) {
    int mask = keys.length - 1;
    int index = (int) ((key * 0x9E3779B97F4A7C15L) >>> 40) & mask;
    while (keys[index] != key && values[index] != null) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private void grow() {
    long[] oldKeys = keys;
    @Nullable Object[] oldValues = values;
    long[] newKeys = new long[2 * oldKeys.length];
    values = new Object[newKeys.length];
    keys = newKeys;
    for (int i = 0; i < oldKeys.length; i++) {
      if (oldValues[i] != null) {
        int index = indexOf(oldKeys[i]);
        keys[index] = oldKeys[i];
        values[index] = oldValues[i];
      }
    }
  }
}
