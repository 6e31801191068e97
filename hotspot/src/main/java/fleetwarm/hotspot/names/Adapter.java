package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmAdapters;
import org.jspecify.annotations.Nullable;

/** One of the methods that the VM makes for calling handles, such as {@code linkToStatic}. */
public final class Adapter extends Name {
  private final int intrinsic;
  private final String descriptor;

  public Adapter(int intrinsic, String descriptor) {
    this.intrinsic = intrinsic;
    this.descriptor = descriptor;
  }

  @Override
  protected @Nullable Object find(World world) {
    return VmAdapters.of(intrinsic, descriptor, world.vm);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(Names.ADAPTER).unsigned(intrinsic).string(descriptor);
  }

  @Override
  public String toString() {
    return "the VM's adapter " + intrinsic + " for " + descriptor;
  }
}
