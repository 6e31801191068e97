package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmCode;
import org.jspecify.annotations.Nullable;

/** A way from compiled code into the VM, by the static of the JVM's library that points to it. */
public final class EntryPoint extends Name {
  private final String label;
  private final int staticOffset;
  private final boolean toBlob;

  /** The static points to the code itself, or to the blob that holds it. */
  public EntryPoint(String label, int staticOffset, boolean toBlob) {
    this.label = label;
    this.staticOffset = staticOffset;
    this.toBlob = toBlob;
  }

  /** Where it is in this process, or 0 if the VM has yet to generate it. */
  public long address() {
    long pointer = Raw.UNSAFE.getLongVolatile(null, Libjvm.BASE + staticOffset);
    return toBlob && pointer != 0 ? VmCode.startOf(pointer) : pointer;
  }

  @Override
  protected @Nullable Object find(World world) {
    long address = address();
    return address == 0 ? null : new World.Address(address);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.ENTRY_POINT).string(label).unsigned(staticOffset).u8(toBlob ? 1 : 0);
  }

  @Override
  public String toString() {
    return "the VM's entry " + label;
  }
}
