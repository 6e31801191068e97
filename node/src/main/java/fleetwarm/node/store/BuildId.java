package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;

/** A build in one epoch. Its entries are a set that only grows, until the epoch is raised. */
public record BuildId(Hash fingerprint, long epoch) {
  public static BuildId read(ByteReader in) {
    return new BuildId(Hash.read(in), in.unsigned());
  }

  public void write(ByteWriter out) {
    fingerprint.write(out);
    out.unsigned(epoch);
  }
}
