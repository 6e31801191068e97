package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;

/** One of the exceptions that the VM keeps for code which throws them often. */
public final class VmException extends Name {
  private static final String[] KINDS = {
    "null_ptr", "arithmetic", "array_index_out_of_bounds", "array_store", "class_cast"
  };

  public static final int COUNT = KINDS.length;

  private final int kind;

  public VmException(int kind) {
    this.kind = kind;
  }

  public Object object() {
    String holder = "_" + KINDS[kind] + "_exception";
    return Raw.UNSAFE.getUncompressedObject(
        Raw.word(Libjvm.symbol("_ZL" + holder.length() + holder)));
  }

  @Override
  protected Object find(World world) {
    return object();
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.VM_EXCEPTION).unsigned(kind);
  }

  @Override
  public String toString() {
    return "the VM's " + KINDS[kind] + " exception";
  }
}
