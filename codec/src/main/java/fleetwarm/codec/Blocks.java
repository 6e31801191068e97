package fleetwarm.codec;

/**
 * Runs of bytes or of ints, each known by a handle until it is freed. What is read stays valid
 * after that, and must not be changed. Any thread may call it.
 */
public interface Blocks {
  /** No block has this handle. */
  int NONE = 0;

  /** Keeps a copy of all that the reader has left. */
  int put(ByteReader bytes);

  /** The caller must not change the array afterwards. */
  int put(int[] values);

  /** In bytes. */
  int size(int block);

  ByteReader read(int block, int offset, int length);

  default ByteReader read(int block) {
    return read(block, 0, size(block));
  }

  int[] readInts(int block);

  void free(int block);

  /** Moves a block if it keeps freed memory from being given back, and returns its handle. */
  default int tidy(int block) {
    return block;
  }
}
