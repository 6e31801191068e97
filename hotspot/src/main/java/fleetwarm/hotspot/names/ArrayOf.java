package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An array class. */
public final class ArrayOf extends Name {
  private final Name component;

  public ArrayOf(Name component) {
    this.component = component;
  }

  @Override
  protected @Nullable Object find(World world) {
    return world.resolve(component) instanceof Class<?> type ? type.arrayType() : null;
  }

  @Override
  protected void write(ByteWriter out) {
    component.writeTo(out.u8(Names.ARRAY));
  }

  @Override
  public String toString() {
    return component + "[]";
  }
}
