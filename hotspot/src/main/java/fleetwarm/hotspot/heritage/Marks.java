package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * What an heir tells its hooks about a method. It lies in a field of the method's profile that only
 * a compiler in C2's place would use.
 */
final class Marks {
  /** Its profile has the inherited counts. */
  static final int GRAFTED = 1 << 30;

  /** Its next compile is to inline only small methods. */
  static final int FRUGAL = 1 << 29;

  /** The last release had this very method, and was not seen to run its code. */
  static final int COLD = 1 << 28;

  /** The size of its code in the last release. */
  static final int CODE_BYTES = (1 << 24) - 1;

  private static final long FIELD = VmTables.offset("MethodData::_jvmci_ir_size");

  private Marks() {}

  /** Takes one of the masks above. */
  static void set(VmProfile profile, int mask, int value) {
    long at = profile.address + FIELD;
    Raw.UNSAFE.putInt(at, (Raw.i4(at) & ~mask) | Math.min(value, mask));
  }

  static boolean has(VmMethod method, int mask) {
    return get(method, mask) != 0;
  }

  static int get(VmMethod method, int mask) {
    VmProfile profile = VmProfile.of(method);
    return profile == null ? 0 : Raw.i4(profile.address + FIELD) & mask;
  }

  /** For a hook. A method without a profile has 0. */
  static Word of(Procedure p, Word method, int mask) {
    Label none = p.label();
    Word marks = p.load(method, VmProfile.OF_METHOD);
    p.jumpIfZero(marks, none);
    p.set(marks, p.and(p.load(marks, FIELD, 4), mask));
    p.mark(none);
    return marks;
  }
}
