package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;

/** An entry as an instance gets it. Unless it is lent, it keeps nothing else of its segment. */
public final class Received {
  private final Catalog catalog;
  private final String routine;
  private final long hotness;
  private final long publisher;
  private final long variant;
  private final byte[] buffer;
  private final int codeAt;
  private final int codeBytes;
  private final int[] parts;

  Received(Catalog catalog, int partCount, ByteReader in, boolean lent) {
    this.catalog = catalog;
    routine = in.string();
    hotness = in.unsigned();
    publisher = in.unsigned();
    variant = in.unsigned();
    codeBytes = in.count();
    buffer = lent ? in.buffer() : in.raw(codeBytes);
    codeAt = lent ? in.skip(codeBytes) : 0;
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
    return new ByteReader(buffer, codeAt, codeBytes);
  }

  /** The indexes of its parts in {@link #catalog}. The caller must not change the array. */
  public int[] parts() {
    return parts;
  }

  /** The same for all entries of one client. */
  public Catalog catalog() {
    return catalog;
  }
}
