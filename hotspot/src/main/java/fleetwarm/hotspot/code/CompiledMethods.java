package fleetwarm.hotspot.code;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmCode;

/** Lets a procedure go through the method of some code, and those that it has inlined. */
public final class CompiledMethods {
  private CompiledMethods() {}

  /**
   * Starts a loop, and gives the method of its turn.
   *
   * @param next is marked here, and leads to the next turn
   * @param done is where it goes after the last
   */
  public static Word each(Procedure p, Word code, Label next, Label done) {
    Word at = VmCode.metadataOf(p, code);
    Word end = p.add(at, VmCode.metadataBytesOf(p, code));
    p.mark(next);
    p.jumpIf(at, Test.NOT_BELOW, end, done);
    Word listed = p.load(at, 0);
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIfZero(p.low(p.call(Unexported.METHOD_IS_VALID_METHOD, listed), 1), next);
    return listed;
  }
}
