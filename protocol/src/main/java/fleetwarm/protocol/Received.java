package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;

/** An entry as an instance gets it. Its code still lies in the segment that brought it. */
public final class Received {
  private final Catalog catalog;
  private final byte[] buffer;
  private final String routine;
  private final long hotness;
  private final long publisher;
  private final long variant;
  private final int codeLength;
  private final int codeOffset;
  private final int[] parts;

  /** Reads one entry from {@code in}, which is a reader over {@code buffer}. */
  Received(Catalog catalog, int partCount, byte[] buffer, ByteReader in) {
    this.catalog = catalog;
    this.buffer = buffer;
    routine = in.string();
    hotness = in.unsigned();
    publisher = in.unsigned();
    variant = in.unsigned();
    codeLength = in.count();
    codeOffset = in.skip(codeLength);
    parts = SegmentReader.readIndexes(in, partCount);
  }

  public String routine() {
    return routine;
  }

  public long hotness() {
    return hotness;
  }

  /** See {@link Label#publisher}. */
  public long publisher() {
    return publisher;
  }

  /** See {@link Entry#variant}. Reports name an entry by it. */
  public long variant() {
    return variant;
  }

  /** A new reader over exactly the code. */
  public ByteReader code() {
    return new ByteReader(buffer, codeOffset, codeLength);
  }

  /** The indexes of its parts in {@link #catalog}. The caller must not change the array. */
  public int[] parts() {
    return parts;
  }

  public Catalog catalog() {
    return catalog;
  }
}
