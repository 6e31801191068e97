package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Tells a hook which methods each hot one had inlined in the last release. It knows a pair only by
 * a hash, and is wrong about a few in a hundred of the others, which C2 may then inline too.
 */
final class Precedents {
  private static final long SLOTS = 1 << 21;
  private static final long TABLE = Raw.allocate(SLOTS);

  private Precedents() {}

  static void add(VmMethod compiled, VmMethod inlined) {
    long hash = (compiled.address << 6) + (compiled.address >>> 2) + (inlined.address >>> 3);
    Raw.UNSAFE.putByte(TABLE + (hash & (SLOTS - 1)), (byte) 1);
  }

  /** Gives 0 for a pair that was not added. */
  static Word has(Procedure p, Word compiled, Word inlined) {
    Word hash = p.add(p.add(p.shift(compiled, 6), p.shift(compiled, -2)), p.shift(inlined, -3));
    return p.load(p.add(p.and(hash, SLOTS - 1), TABLE), 0, 1);
  }
}
