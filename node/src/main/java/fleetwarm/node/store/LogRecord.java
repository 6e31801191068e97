package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.util.List;

/** Says that a build has reached an epoch, and that these entries, if any, were stored in it. */
public record LogRecord(BuildId build, List<Hash> names) {
  public static LogRecord read(ByteReader in) {
    return new LogRecord(BuildId.read(in), Lists.read(in, Hash::read));
  }

  public void write(ByteWriter out) {
    build.write(out);
    Lists.write(out, names, Hash::write);
  }
}
