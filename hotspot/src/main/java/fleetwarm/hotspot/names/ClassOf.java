package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmMethod;
import org.jspecify.annotations.Nullable;

/** A hidden class, as that of an object or the one that declares a method. */
public final class ClassOf extends Name {
  private final Name member;

  public ClassOf(Name member) {
    this.member = member;
  }

  @Override
  protected @Nullable Object find(World world) {
    Object found = world.resolve(member);
    if (found instanceof VmMethod method) {
      return method.holder.mirror();
    }
    return found != null && World.isObject(found) ? found.getClass() : null;
  }

  @Override
  protected void write(ByteWriter out) {
    member.writeTo(out.u8(Names.CLASS_OF));
  }

  @Override
  public String toString() {
    return "the class of " + member;
  }
}
