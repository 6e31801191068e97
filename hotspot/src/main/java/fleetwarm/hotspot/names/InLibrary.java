package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.machine.Libjvm;

/** A function or static of the JVM's library, whose exact build is in the fingerprint. */
public final class InLibrary extends Name {
  private final int offset;

  public InLibrary(int offset) {
    this.offset = offset;
  }

  @Override
  protected Object find(World world) {
    return new World.Address(Libjvm.BASE + offset);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.IN_LIBRARY).unsigned(offset);
  }

  @Override
  public String toString() {
    return "libjvm.so+0x" + Integer.toHexString(offset);
  }
}
