package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.FramedCopy;
import org.jspecify.annotations.Nullable;

/** This process's {@link FramedCopy}. */
public final class CopyEntry extends Name {
  @Override
  protected @Nullable Object find(World world) {
    long address = FramedCopy.address(world.vm);
    return address == 0 ? null : new World.Address(address);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.COPY_ENTRY);
  }

  @Override
  public String toString() {
    return "the entry of System.arraycopy";
  }
}
