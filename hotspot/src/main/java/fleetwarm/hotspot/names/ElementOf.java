package fleetwarm.hotspot.names;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.VmField;
import org.jspecify.annotations.Nullable;

/** An element of an array that never changes once it is set. */
public final class ElementOf extends Name {
  private final Name array;
  private final int index;
  private final boolean complete;

  /** In a complete array, an element that is zero will stay so. */
  public ElementOf(Name array, int index, boolean complete) {
    this.array = array;
    this.index = index;
    this.complete = complete;
  }

  @Override
  protected @Nullable Object find(World world) {
    Object found = world.resolve(array);
    return found == null ? null : VmField.readElement(found, index, complete);
  }

  @Override
  protected void write(ByteWriter out) {
    array.writeTo(out.u8(Names.ELEMENT)).unsigned(index).u8(complete ? 1 : 0);
  }

  @Override
  public String toString() {
    return array + "[" + index + "]";
  }
}
