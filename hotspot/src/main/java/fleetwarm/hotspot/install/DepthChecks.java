package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.HexFormat;

/**
 * Has C1's code from a hand-over report every call that comes with a quarter of the stack in use.
 * No fixed number of calls would do, as one level of a recursion can be of any size. See
 * journal/repairing-a-slow-build.md.
 */
final class DepthChecks {
  /** Such code reports at least once in so many calls. */
  static final int CALLS_PER_REPORT = 32;

  /** A counter's lowest bit is a flag. */
  private static final int CALLS_SINCE_REPORT = (CALLS_PER_REPORT - 1) << 1;

  /** It goes before the frame is built. JDK 21 needs a first instruction of five bytes or more. */
  private static final String CHECK =
      "4d8b9700000000" //              mov r10, [thread's stack size]
          + "49c1ea02" //              shr r10, 2
          + "4901e2" //                add r10, rsp
          + "4d3b9700000000" //        cmp r10, [thread's stack base]
          + "7711" //                  ja shallow
          + "49ba0000000000000000" //  mov r10, counter
          + "41810a00000000"; //       or dword [r10], CALLS_SINCE_REPORT

  // Places in that code.
  private static final int SIZE = 3;
  private static final int BASE = 17;
  private static final int COUNTER = 25;
  private static final int BITS = 36;

  private DepthChecks() {}

  static void install() {
    new Detours().redirect(Hook.FRAME_OF_C1, emitting());
  }

  /** Takes back the calls that the check has added. C2 would think all calls from there rare. */
  static void correctCount(Procedure p, Word method) {
    Label done = p.label();
    Word profile = p.load(method, VmProfile.OF_METHOD);
    p.jumpIfZero(profile, done);
    Word counter = p.load(profile, Unpublished.PROFILE_CALLS, 4);
    p.jumpUnlessZero(p.and(counter, CALLS_SINCE_REPORT), done);
    p.jumpIf(counter, Test.BELOW, Word.of(CALLS_SINCE_REPORT), done);
    p.store(profile, Unpublished.PROFILE_CALLS, p.add(counter, -CALLS_SINCE_REPORT), 4);
    p.mark(done);
  }

  /** The first argument is the assembler. */
  private static long emitting() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Word method = VmCompilers.methodAtHand(p);
    p.jumpIfZero(p.and(p.load(method, VmMethod.FLAGS, 4), Descents.HANDED_OVER), usual);
    Word profile = p.load(method, VmProfile.OF_METHOD);
    p.jumpIfZero(profile, usual);

    byte[] check = HexFormat.of().parseHex(CHECK);
    Word code = p.buffer(check.length);
    for (int at = 0; at < check.length; at++) {
      p.store(code, at, Word.of(check[at]), 1);
    }
    p.store(code, SIZE, Word.of(VmTables.offset("JavaThread::_stack_size")), 4);
    p.store(code, BASE, Word.of(VmTables.offset("JavaThread::_stack_base")), 4);
    p.store(code, COUNTER, p.add(profile, Unpublished.PROFILE_CALLS));
    p.store(code, BITS, Word.of(CALLS_SINCE_REPORT), 4);
    long emit = Libjvm.symbol(Unexported.ASSEMBLER_EMIT_DATA);
    for (int at = 0; at < check.length; at += Integer.BYTES) {
      p.call(emit, p.argument(0), p.load(code, at, 4), /* no relocation */ Word.ZERO, Word.ZERO);
    }
    p.mark(usual);
    p.passTo(Detours.callee(Hook.FRAME_OF_C1));
    return p.finish();
  }
}
