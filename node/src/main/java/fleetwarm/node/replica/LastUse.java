package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.BuildId;

/** When an instance last used a build, by the wall clock of the node that served it. */
public record LastUse(BuildId build, long atEpochMs) {
  public static LastUse read(ByteReader in) {
    return new LastUse(BuildId.read(in), in.unsigned());
  }

  public void write(ByteWriter out) {
    build.write(out);
    out.unsigned(atEpochMs);
  }
}
