package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.CallTarget;
import fleetwarm.hotspot.vm.VmConfig;
import org.jspecify.annotations.Nullable;

/** A function, table or static of the VM. */
public final class VmAddress extends Name {
  private final String name;

  /** The name is one that {@link VmConfig#address} takes. */
  public VmAddress(String name) {
    this.name = name;
  }

  @Override
  protected @Nullable Object find(World world) {
    Long address = VmConfig.address(name);
    return address == null ? null : new CallTarget.Address(address);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.ADDRESS).string(name);
  }

  @Override
  public String toString() {
    return name;
  }
}
