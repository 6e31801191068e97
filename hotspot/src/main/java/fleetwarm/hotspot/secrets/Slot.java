package fleetwarm.hotspot.secrets;

/**
 * What a local or a place on the stack holds. Two slots may have one op, as all primitive literals
 * do, and still differ: so only the very same slot needs no choice where paths meet.
 */
final class Slot implements org.objectweb.asm.tree.analysis.Value {
  final Op op;
  private final int size;

  Slot(Op op, int size) {
    this.op = op;
    this.size = size;
  }

  @Override
  public int getSize() {
    return size;
  }
}
