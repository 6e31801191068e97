package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * What a node holds of a build in its current epoch.
 *
 * @param bytes the size of its entries and chunks, before compression
 * @param lastSequence the number of its last record in the log, or 0
 */
public record Build(BuildId id, long entries, long bytes, long lastSequence) {
  static Build empty(BuildId id) {
    return new Build(id, 0, 0, 0);
  }

  Build plus(long moreEntries, long moreBytes) {
    return new Build(id, entries + moreEntries, bytes + moreBytes, lastSequence);
  }

  Build loggedAt(long sequence) {
    return new Build(id, entries, bytes, sequence);
  }

  public static Build read(ByteReader in) {
    return new Build(BuildId.read(in), in.unsigned(), in.unsigned(), in.unsigned());
  }

  public void write(ByteWriter out) {
    id.write(out);
    out.unsigned(entries).unsigned(bytes).unsigned(lastSequence);
  }
}
