package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.vm.Accessors;
import fleetwarm.hotspot.vm.VmClass;
import org.jspecify.annotations.Nullable;

/** The class of the form that the JDK makes once reflection has often used a member. */
public final class FormOf extends Name {
  private final Name holder;
  private final String member;
  private final String way;

  /** The member and the way are as in {@link Accessors.Accessor}. */
  public FormOf(Name holder, String member, String way) {
    this.holder = holder;
    this.member = member;
    this.way = way;
  }

  static FormOf decode(ByteReader in) {
    FormOf name = new FormOf(read(in), in.string(), in.string());
    if (!Accessors.WAYS.contains(name.way)) {
      throw new MalformedException("there is no such way to an accessor");
    }
    return name;
  }

  @Override
  protected @Nullable Object find(World world) {
    VmClass type = world.classOf(holder);
    return type == null
        ? null
        : new Accessors(world.vm).formOf(new Accessors.Accessor(type.mirror(), member, way));
  }

  @Override
  protected void write(ByteWriter out) {
    holder.writeTo(out.u8(Names.FORM)).string(member).string(way);
  }

  @Override
  public String toString() {
    return "the form that reflects " + holder + "." + member;
  }
}
