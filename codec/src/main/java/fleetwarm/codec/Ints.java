package fleetwarm.codec;

/**
 * An array that grows as it is written, and is zero elsewhere. One thread at a time may write.
 * Others may meanwhile read what they know to have been written.
 */
public interface Ints {
  int get(int index);

  void set(int index, int value);

  void setAll(int from, int[] values);
}
