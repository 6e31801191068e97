package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The method that a method handle runs, or that one of its members stands for. */
public final class TargetOf extends Name {
  private final Name handle;

  public TargetOf(Name handle) {
    this.handle = handle;
  }

  @Override
  protected @Nullable Object find(World world) {
    Object found = world.resolve(handle);
    return found == null ? null : world.vm.targetOf(found);
  }

  @Override
  protected void write(ByteWriter out) {
    handle.writeTo(out.u8(Names.TARGET));
  }

  @Override
  public String toString() {
    return "the target of " + handle;
  }
}
