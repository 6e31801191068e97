package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmField;
import org.jspecify.annotations.Nullable;

/** An element of an array that never changes once it is set. */
public final class ElementOf extends Name {
  private final Name array;
  private final int index;

  public ElementOf(Name array, int index) {
    this.array = array;
    this.index = index;
  }

  @Override
  protected @Nullable Object find(World world) {
    Object found = world.resolve(array);
    return found == null ? null : VmField.readElement(found, index);
  }

  @Override
  protected void write(ByteWriter out) {
    array.writeTo(out.u8(Names.ELEMENT)).unsigned(index);
  }

  @Override
  public String toString() {
    return array + "[" + index + "]";
  }
}
