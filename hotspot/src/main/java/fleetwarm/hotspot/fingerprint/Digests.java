package fleetwarm.hotspot.fingerprint;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.codec.zip.Source;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Digests in no order. A large jar has megabytes of them, so they lie off the service's heap. */
final class Digests implements Source, AutoCloseable {
  private static final int BYTES = Hash.BYTES;
  private static final int FIRST_BYTES = 64 * BYTES;

  private long start;
  private long length;
  private long capacity;
  private boolean isSorted;

  void add(Hash digest) {
    if (length == capacity) {
      start = UNSAFE.reallocateMemory(start, 2 * capacity + FIRST_BYTES);
      capacity = 2 * capacity + FIRST_BYTES;
    }
    Raw.put(start + length, digest.bytes());
    length += BYTES;
    isSorted = false;
  }

  void addAll(Digests others) {
    for (long at = 0; at < others.length; at += BYTES) {
      add(Hash.wrap(Raw.bytes(others.start + at, BYTES)));
    }
  }

  boolean has(Hash digest) {
    sort();
    byte[] wanted = digest.bytes();
    for (long low = 0, high = length / BYTES; low < high; ) {
      long middle = (low + high) / 2;
      int order = compare(start + middle * BYTES, wanted);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }

  /** The digest of all of them, whatever order they came in. Null if there are none. */
  @Nullable Hash ofAll() throws IOException {
    sort();
    return length == 0 ? null : Hashes.of(this);
  }

  private void sort() {
    if (!isSorted) {
      sort(start, start + length - BYTES, new byte[BYTES]);
      isSorted = true;
    }
  }

  /** A quicksort. Digests are random, so any pivot will do. */
  private static void sort(long first, long last, byte[] pivot) {
    if (first >= last) {
      return;
    }
    UNSAFE.copyMemory(null, first + (last - first) / BYTES / 2 * BYTES, pivot, Raw.BYTES, BYTES);
    long low = first;
    long high = last;
    while (low <= high) {
      if (compare(low, pivot) < 0) {
        low += BYTES;
      } else if (compare(high, pivot) > 0) {
        high -= BYTES;
      } else {
        swap(low, high);
        low += BYTES;
        high -= BYTES;
      }
    }
    sort(first, high, pivot);
    sort(low, last, pivot);
  }

  private static int compare(long digest, byte[] other) {
    int order = 0;
    for (int at = 0; order == 0 && at < BYTES; at += Long.BYTES) {
      order = Long.compare(Raw.word(digest + at), UNSAFE.getLong(other, Raw.BYTES + at));
    }
    return order;
  }

  private static void swap(long one, long other) {
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      long word = Raw.word(one + at);
      UNSAFE.putLong(one + at, Raw.word(other + at));
      UNSAFE.putLong(other + at, word);
    }
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public void read(long from, byte[] into, int count) {
    UNSAFE.copyMemory(null, start + from, into, Raw.BYTES, count);
  }

  @Override
  public void close() {
    UNSAFE.freeMemory(start);
  }
}
