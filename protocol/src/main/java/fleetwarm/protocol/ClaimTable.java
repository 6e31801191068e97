package fleetwarm.protocol;

import java.util.Arrays;

/**
 * Numbers distinct claims in the order in which they come. A node keeps one for every chain that it
 * serves, so the claims lie end to end in one array: a map of buffers takes three times the heap.
 */
final class ClaimTable {
  private byte[] bytes = new byte[1024];

  /** Claim {@code i} lies from {@code starts[i]} up to {@code starts[i + 1]}. */
  private int[] starts = new int[33];

  /** Open addressing, at most half full. A slot holds a claim's number plus one, or 0. */
  private int[] slots = new int[64];

  private int size;

  int size() {
    return size;
  }

  long heapBytes() {
    return bytes.length + (long) Integer.BYTES * (starts.length + slots.length);
  }

  /** Returns the claim's number, which is the former {@link #size} if it is new. */
  int intern(byte[] claim) {
    int slot = find(claim, 0, claim.length);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    int end = Math.addExact(starts[size], claim.length);
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length + bytes.length / 2));
    }
    System.arraycopy(claim, 0, bytes, starts[size], claim.length);
    starts[++size] = end;
    slots[slot] = size;
    if (2 * size == slots.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    starts = Arrays.copyOf(starts, 2 * size + 1);
    slots = new int[2 * slots.length];
    for (int i = 0; i < size; i++) {
      slots[find(bytes, starts[i], starts[i + 1])] = i + 1;
    }
  }

  /** The slot that holds the claim, or the empty one where it belongs. */
  private int find(byte[] source, int from, int to) {
    int hash = 0;
    for (int i = from; i < to; i++) {
      hash = (hash + source[i]) * 0x9E3779B1;
    }
    int mask = slots.length - 1;
    int slot = (hash ^ hash >>> 16) & mask;
    while (slots[slot] != 0
        && !Arrays.equals(bytes, starts[slots[slot] - 1], starts[slots[slot]], source, from, to)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
