package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.FieldMarks;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import org.jspecify.annotations.Nullable;

/** The value of a field that never changes once it is set. */
public final class FieldOf extends Name {
  private final Name holder;
  private final String name;
  private final @Nullable Name object;

  /** With no object, a static. */
  public FieldOf(Name holder, String name, @Nullable Name object) {
    this.holder = holder;
    this.name = name;
    this.object = object;
  }

  @Override
  protected @Nullable Object find(World world) {
    VmClass type = world.classOf(holder);
    VmField field = type == null ? null : type.field(name);
    if (type == null || field == null || field.isStatic() != (object == null)) {
      return null;
    }
    if (object == null) {
      return Jdk.initialize(type) && FieldMarks.trust(field) ? field.read(type.mirror()) : null;
    }
    Object instance = world.resolve(object);
    if (instance == null || !type.mirror().isInstance(instance)) {
      return null;
    }
    return isTextOrBox(instance) || FieldMarks.trust(field) ? field.read(instance) : null;
  }

  /**
   * Many libraries ask where their fields lie. Code loads a box's number, and folds only a text
   * that lies behind another folded field.
   */
  private static boolean isTextOrBox(Object object) {
    return object instanceof String
        || object instanceof Number
        || object instanceof Boolean
        || object instanceof Character;
  }

  @Override
  protected void write(ByteWriter out) {
    holder.writeTo(out.u8(Names.FIELD)).string(name).u8(object == null ? 0 : 1);
    if (object != null) {
      object.writeTo(out);
    }
  }

  @Override
  public String toString() {
    return (object == null ? holder : object) + "." + name;
  }
}
