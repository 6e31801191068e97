package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmClass;
import org.jspecify.annotations.Nullable;

/** A method that a class declares. */
public final class MethodName extends Name {
  private final Name holder;
  private final String name;
  private final String descriptor;

  public MethodName(Name holder, String name, String descriptor) {
    this.holder = holder;
    this.name = name;
    this.descriptor = descriptor;
  }

  @Override
  protected @Nullable Object find(World world) {
    VmClass type = world.classOf(holder);
    return type == null || type.mayReplaceMethods() ? null : type.method(name, descriptor);
  }

  @Override
  protected void write(ByteWriter out) {
    holder.writeTo(out.u8(Names.METHOD)).string(name).string(descriptor);
  }

  @Override
  public String toString() {
    String type = holder.toString();
    return (type.contains(" ") ? "(" + type + ")" : type) + "." + name + descriptor;
  }
}
