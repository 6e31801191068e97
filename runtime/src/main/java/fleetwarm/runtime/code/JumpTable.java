package fleetwarm.runtime.code;

import java.util.Arrays;

/** The cases of a switch: ascending keys, a target for each, and a last target for the default. */
public record JumpTable(int[] keys, int[] targets) {
  /** Returns the index in {@link #targets} for a key. */
  public int indexOf(int key) {
    int guess = keys.length == 0 ? -1 : key - keys[0];
    if (guess >= 0 && guess < keys.length && keys[guess] == key) {
      return guess;
    }
    int index = Arrays.binarySearch(keys, key);
    return index >= 0 ? index : keys.length;
  }
}
