package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmEncodings;
import java.util.Locale;

/** A number that the VM chooses at its start, and that C2 puts into code. */
public final class VmValue extends Name {
  /** Which one. */
  public enum Kind {
    CARD_TABLE,
    REGION_SHIFT,
    CLASS_BASE,
    NEGATED_CLASS_BASE,
    SHIFTED_CLASS_BASE
  }

  private final Kind kind;

  public VmValue(Kind kind) {
    this.kind = kind;
  }

  public long value() {
    return switch (kind) {
      case CARD_TABLE -> VmEncodings.cardTable();
      case REGION_SHIFT -> VmEncodings.regionShift();
      case CLASS_BASE -> VmEncodings.CLASS_BASE;
      case NEGATED_CLASS_BASE -> -VmEncodings.CLASS_BASE;
      case SHIFTED_CLASS_BASE -> VmEncodings.CLASS_BASE >> VmEncodings.CLASS_SHIFT;
    };
  }

  @Override
  protected Object find(World world) {
    return new World.Address(value());
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.VM_VALUE).u8(kind.ordinal());
  }

  @Override
  public String toString() {
    return "the VM's " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
