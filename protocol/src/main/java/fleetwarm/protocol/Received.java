package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;

/** An entry as an instance gets it. It keeps nothing else of its segment alive. */
public final class Received {
  private static final int OWN_BYTES = 128;

  private final Catalog catalog;
  private final String routine;
  private final long hotness;
  private final long publisher;
  private final long variant;
  private final byte[] code;
  private final int[] parts;

  Received(Catalog catalog, int partCount, ByteReader in) {
    this.catalog = catalog;
    routine = in.string();
    hotness = in.unsigned();
    publisher = in.unsigned();
    variant = in.unsigned();
    code = in.bytes();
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
    return new ByteReader(code);
  }

  /** The indexes of its parts in {@link #catalog}. The caller must not change the array. */
  public int[] parts() {
    return parts;
  }

  /** An estimate of the heap that it holds, beside the catalog. */
  public int heapBytes() {
    return OWN_BYTES + routine.length() + code.length + Integer.BYTES * parts.length;
  }

  /** The same for all entries of one client. */
  public Catalog catalog() {
    return catalog;
  }
}
