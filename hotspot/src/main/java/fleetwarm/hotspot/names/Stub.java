package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.vm.VmStubs;
import org.jspecify.annotations.Nullable;

/** The start of a routine or table that the VM has generated, such as that which copies arrays. */
public final class Stub extends Name {
  /** For code that only calls its start, and so needs nothing of what is in it. */
  public static final int ANY_SIZE = 0;

  private final String label;
  private final int labelOffset;
  private final int size;

  /** The offset is that of the label in the JVM's library. */
  public Stub(String label, int labelOffset, int size) {
    this.label = label;
    this.labelOffset = labelOffset;
    this.size = size;
  }

  @Override
  protected @Nullable Object find(World world) {
    VmStubs.Stub stub = VmStubs.named(Libjvm.BASE + labelOffset);
    return stub != null && (size == ANY_SIZE || stub.end() - stub.begin() == size)
        ? new World.Address(stub.begin())
        : null;
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.STUB).string(label).unsigned(labelOffset).unsigned(size);
  }

  @Override
  public String toString() {
    return "the VM's stub " + label;
  }
}
