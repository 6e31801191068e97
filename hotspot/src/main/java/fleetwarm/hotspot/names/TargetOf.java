package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmHandles;
import fleetwarm.hotspot.vm.VmMethod;
import org.jspecify.annotations.Nullable;

/**
 * The method that a member stands for, or that a method handle runs. A handle changes its form as
 * it gets busy, so the name says which one is meant.
 */
public final class TargetOf extends Name {
  /** For a member, which has one target for good. */
  public static final long ANY = 0;

  private final Name handle;
  private final long bytecode;

  public TargetOf(Name handle, long bytecodeDigest) {
    this.handle = handle;
    bytecode = bytecodeDigest;
  }

  @Override
  protected @Nullable Object find(World world) {
    Object found = world.resolve(handle);
    if (found != null) {
      for (VmMethod target : VmHandles.targetsOf(found, world.vm)) {
        if (bytecode == ANY
            || (VmClass.isLinked(target.holder.mirror())
                && target.bytecode().digest().prefix() == bytecode)) {
          return target;
        }
      }
    }
    return null;
  }

  @Override
  protected void write(ByteWriter out) {
    handle.writeTo(out.u8(Names.TARGET)).unsigned(bytecode);
  }

  @Override
  public String toString() {
    return "the target of " + handle;
  }
}
