package fleetwarm.codec;

import java.util.Arrays;

/** Memory in plain arrays, which are read without a copy. */
public final class HeapMemory implements Memory {
  @Override
  public Blocks newBlocks() {
    return new HeapBlocks();
  }

  @Override
  public Ints newInts() {
    return new HeapInts();
  }

  private static final class HeapBlocks implements Blocks {
    /** Written under the lock. Whoever has a handle sees its array without. */
    private volatile Object[] arrays = new Object[16];

    private int[] freed = new int[16];
    private int freedCount;
    private int next = NONE + 1;

    @Override
    public int put(ByteReader bytes) {
      return keep(bytes.raw(bytes.remaining()));
    }

    @Override
    public int put(int[] values) {
      return keep(values);
    }

    @Override
    public int size(int block) {
      Object array = arrays[block];
      return array instanceof int[] ints ? Integer.BYTES * ints.length : ((byte[]) array).length;
    }

    @Override
    public ByteReader read(int block, int offset, int length) {
      return new ByteReader((byte[]) arrays[block], offset, length);
    }

    @Override
    public ByteReader read(int block) {
      return new ByteReader((byte[]) arrays[block]);
    }

    @Override
    public int[] readInts(int block) {
      return (int[]) arrays[block];
    }

    @Override
    public synchronized void free(int block) {
      arrays[block] = null;
      freed[freedCount++] = block;
    }

    private synchronized int keep(Object array) {
      if (freedCount == 0 && next == arrays.length) {
        freed = new int[2 * next];
        arrays = Arrays.copyOf(arrays, 2 * next);
      }
      int block = freedCount > 0 ? freed[--freedCount] : next++;
      arrays[block] = array;
      return block;
    }
  }

  private static final class HeapInts implements Ints {
    private volatile int[] array = new int[0];

    @Override
    public int get(int index) {
      int[] known = array;
      return index < known.length ? known[index] : 0;
    }

    @Override
    public void set(int index, int value) {
      int[] known = array;
      (index < known.length ? known : grow(index + 1))[index] = value;
    }

    @Override
    public void setAll(int from, int[] values) {
      int end = from + values.length;
      System.arraycopy(values, 0, end <= array.length ? array : grow(end), from, values.length);
    }

    private int[] grow(int length) {
      int[] grown = Arrays.copyOf(array, Math.max(length, 2 * array.length));
      array = grown;
      return grown;
    }
  }
}
