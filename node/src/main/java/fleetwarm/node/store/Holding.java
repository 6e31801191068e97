package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * What a node holds of a build in its current epoch.
 *
 * @param bytes the size of its entries and chunks, before compression
 * @param lastSequence the number of its last record in the log, or 0
 */
public record Holding(BuildId id, long entries, long bytes, long lastSequence) {
  static Holding empty(BuildId id) {
    return new Holding(id, 0, 0, 0);
  }

  Holding plus(long moreEntries, long moreBytes) {
    return new Holding(id, entries + moreEntries, bytes + moreBytes, lastSequence);
  }

  Holding loggedAt(long sequence) {
    return new Holding(id, entries, bytes, sequence);
  }

  public static Holding read(ByteReader in) {
    return new Holding(BuildId.read(in), in.unsigned(), in.unsigned(), in.unsigned());
  }

  public void write(ByteWriter out) {
    id.write(out);
    out.unsigned(entries).unsigned(bytes).unsigned(lastSequence);
  }
}
