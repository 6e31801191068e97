package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Reports;
import fleetwarm.hotspot.vm.Stacks;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Keeps a deep recursion within its stack once its shared code is gone. Plain {@code java} may long
 * have had C2's code for it, and the frames of the interpreter and of C1 can be ten times as large.
 * So a thread that reports such a method from deep in its stack, and has many frames of it there,
 * waits for this JVM's C2. So it does for any recursion that has had the calls for C2, which we may
 * have held back meanwhile.
 */
public final class Descents {
  // Spare bits among a method's flags, below those of a seeder's marks.
  private static final int WAS_SHARED = 1 << 27;
  static final int HANDED_OVER = 1 << 26;
  private static final int HAD_LARGE_FRAME = 1 << 25;

  /** Not 0 once a wait for a method that was never shared has been in vain. */
  private static final Word C2_IS_STUCK = Word.of(Raw.allocate(Long.BYTES));

  /**
   * A thread is deep in its stack if it uses more than one part in 2 to this power. {@link
   * DepthChecks} has the same limit.
   */
  private static final int DEEP_SHIFT = 2;

  /** The same after a hand-over. */
  private static final int DEEP_SHIFT_AFTER_HAND_OVER = 4;

  /**
   * A method recurs if it has so many frames among so many of the newest bytes. A recursion with
   * larger levels fills a usual stack before it reports twice, unless it is handed over.
   */
  private static final int RECURRING_FRAMES = 8;

  private static final int SEARCHED_BYTES = 64 << 10;

  /** Closer frames count as one. Earlier reports leave many stale addresses in a small stretch. */
  private static final int GAP_BYTES = 2 << 10;

  /** The most that the values of a recursion in C1's code take between two of its reports. */
  private static final int BYTES_BETWEEN_REPORTS = 128 << 10;

  private static final int WITH_PROFILE = 3;
  private static final int WAIT_US = 1000;

  /** The compilers may have been stopped. Nobody waits for that method again. */
  private static final int MOST_WAITS = 10_000;

  private static boolean wereTried;
  private static boolean areWatched;
  private static boolean hearsInlinedCalls;

  private Descents() {}

  /** For good. A JVM that is built otherwise hands nothing over. */
  static synchronized void watch() {
    if (wereTried) {
      return;
    }
    wereTried = true;
    try {
      if (VmCompilers.hasCompilerFor(WITH_PROFILE)
          && !VmFlags.isGiven("Tier3InvocationThreshold")) {
        Reports.OF_INTERPRETER.add(awaitingC1());
      }
      Reports.OF_INTERPRETER.add(hearing(Reports.OF_INTERPRETER));
      Reports.OF_C1.add(hearing(Reports.OF_C1));
      if (VmCompilers.hasCompilerFor(Header.TOP_LEVEL)) {
        Reports.OF_C1.add(catchingUp());
      }
      new Detours().redirect(Hook.COUNTER_OF_C1, reportingInTime());
      DepthChecks.install();
      areWatched = true;
    } catch (UnsupportedJvm builtOtherwise) {
      // A hook that is in place does no harm.
    }
  }

  /** Without this, any method may turn out to be part of a recursion that no longer fits. */
  public static synchronized boolean allowHandOvers() {
    return areWatched && Stacks.areDoubled();
  }

  /** As a method with code of its own, or inlined in such. */
  public static boolean wasShared(VmMethod method) {
    return method.hasFlags(WAS_SHARED);
  }

  /** Call it before the method gets C1's code. */
  public static void guardHandOver(VmMethod method) {
    method.addFlags(WAS_SHARED | HANDED_OVER);
  }

  /** Call it before the code goes in, with the image's symbols. */
  static void guard(Image image, VmMethod owner, Object[] symbols) {
    hearInlinedCalls();
    int flags = WAS_SHARED;
    for (byte form : image.forms()) {
      flags |= form == Image.LARGE_FRAME ? HAD_LARGE_FRAME : 0;
    }
    owner.addFlags(flags);
    for (int i = 0; i < symbols.length; i++) {
      if (image.forms()[i] == Image.INLINED
          && symbols[i] instanceof VmMethod inlined
          && !inlined.hasFlags(WAS_SHARED)) {
        inlined.addFlags(flags);
      }
    }
    // Its own code tells more about a method than the code that has inlined it.
    owner.removeFlags(HAD_LARGE_FRAME & ~flags);
  }

  /**
   * C1 inlines a recursion into itself, and an inlined call reports only each millionth time. Both
   * calls share a counter, so every second descent would never report.
   */
  private static synchronized void hearInlinedCalls() {
    if (!hearsInlinedCalls) {
      VmFlags.setUnlessGiven("Tier23InlineeNotifyFreqLog", VmFlags.get("Tier3InvokeNotifyFreqLog"));
    }
    hearsInlinedCalls = true;
  }

  /**
   * C1's code reports each thousandth call, and a thousand large frames do not fit a stack. So this
   * has a method report sooner if it has many values, or is handed over. The fifth argument is the
   * mask for its counter.
   */
  private static long reportingInTime() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label found = p.label();
    p.jumpUnlessZero(p.low(p.argument(6), 1), usual); // The counter of a loop.
    Word method = p.load(p.argument(2), Unpublished.CI_SUBJECT);
    Label bySize = p.label();
    Word sooner = Word.of(DepthChecks.CALLS_PER_REPORT - 1);
    p.jumpIfZero(flagOf(p, method, HANDED_OVER), bySize);
    p.set(p.argument(4), p.lesser(p.low(p.argument(4), 4), sooner));
    p.mark(bySize);
    Word body = p.load(method, VmTables.offset("Method::_constMethod"));
    Word locals = p.load(body, VmTables.offset("ConstMethod::_max_locals"), 2);
    Word operands = p.load(body, VmTables.offset("ConstMethod::_max_stack"), 2);
    Word bytes = p.shift(p.add(locals, operands), 3);
    Word mask = p.variable(Word.ZERO);
    Label twiceAsMany = p.here();
    p.jumpIf(mask, Test.NOT_BELOW, p.low(p.argument(4), 4), usual);
    p.set(bytes, p.add(bytes, bytes));
    p.jumpIf(Word.of(BYTES_BETWEEN_REPORTS), Test.BELOW, bytes, found);
    p.set(mask, p.add(p.add(mask, mask), 1));
    p.jump(twiceAsMany);
    p.mark(found);
    p.set(p.argument(4), mask);
    p.mark(usual);
    p.passTo(Detours.callee(Hook.COUNTER_OF_C1));
    return p.finish();
  }

  private static long hearing(Reports reports) {
    Procedure p = new Procedure();
    Label usual = p.label();
    Word handle = p.argument(0);
    Word method = p.load(handle, 0);
    Word thread = p.argument(6);
    p.jumpIfZero(flagOf(p, method, WAS_SHARED), usual);
    jumpIfShallow(p, method, thread, usual);
    jumpIfC2MayNotFit(p, method, usual);
    Label wait = p.label();
    Label ifItRecurs = p.label();
    p.jumpIfZero(flagOf(p, method, HANDED_OVER), ifItRecurs);
    jumpIfUsesLess(p, thread, DEEP_SHIFT, ifItRecurs);
    // The next few levels may not fit, so there is no time to tell whether it is a recursion.
    DepthChecks.correctCount(p, method);
    p.jump(wait);
    p.mark(ifItRecurs);
    jumpUnlessItRecurs(p, method, p.argument(5), thread, usual);

    p.mark(wait);
    Word waits = p.variable(Word.of(MOST_WAITS));
    Label tooLong = p.label();
    Label ask = p.label();
    p.jumpIfZero(flagOf(p, method, HANDED_OVER), ask);
    Maturity.waiveForGood(p); // Or C2 would not inline the cycle, after so few calls.
    p.mark(ask);
    // The VM ignores the first request if the method is waiting for C1.
    await(p, handle, Word.of(Header.TOP_LEVEL), thread, waits, tooLong);
    await(p, handle, Word.of(Header.TOP_LEVEL), thread, waits, tooLong);
    p.jumpIf(waits, Test.EQUAL, Word.of(MOST_WAITS), usual);
    // If the VM heard this report now, it could have C1's code displace C2's.
    p.give(Word.ZERO);

    p.mark(tooLong);
    p.setBits(method, VmMethod.FLAGS, WAS_SHARED, false);
    p.mark(usual);
    p.passTo(reports.next());
    return p.finish();
  }

  /**
   * For a recursion with no shared code. The brake and the {@link Stopgaps} keep it in C1's code
   * for far more calls than plain {@code java} would. Without a profile, C2's frames would be as
   * large as those, so it first waits for code that makes one.
   */
  private static long catchingUp() {
    long hot = VmFlags.get("Tier3InvocationThreshold") + VmFlags.get("Tier4InvocationThreshold");
    Procedure p = new Procedure();
    Label usual = p.label();
    Label tooLong = p.label();
    Label hasProfile = p.label();
    Word handle = p.argument(0);
    Word method = p.load(handle, 0);
    Word thread = p.argument(6);
    jumpIfUsesLess(p, thread, DEEP_SHIFT, usual);
    Word others = flagOf(p, method, WAS_SHARED | Unpublished.METHOD_NOT_FOR_C2);
    p.jumpUnlessZero(p.or(others, p.load(C2_IS_STUCK, 0)), usual);
    p.jumpIf(MethodState.callsOf(p, method), Test.BELOW, Word.of(hot), usual);
    jumpUnlessItRecurs(p, method, p.argument(5), thread, usual);
    Word waits = p.variable(Word.of(MOST_WAITS));
    Word level = p.variable(Word.of(Header.TOP_LEVEL));
    Word code = p.load(method, VmMethod.CODE); // The frame that reports may have older code.
    p.jumpIfZero(code, usual);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.EQUAL, level, usual);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.EQUAL, Word.of(WITH_PROFILE), hasProfile);
    p.set(level, Word.of(WITH_PROFILE));
    p.mark(hasProfile);
    Maturity.waiveForGood(p);
    await(p, handle, level, thread, waits, tooLong);
    await(p, handle, level, thread, waits, tooLong);
    p.jumpIf(waits, Test.EQUAL, Word.of(MOST_WAITS), usual);
    p.give(Word.ZERO);
    p.mark(tooLong);
    p.store(C2_IS_STUCK, 0, Word.ONE);
    p.mark(usual);
    p.passTo(Reports.OF_C1.next());
    return p.finish();
  }

  /**
   * A recursion that is too deep for the interpreter fits if C1's code comes in time. Here it comes
   * later than under plain {@code java}, as we raise C1's thresholds and lengthen its queue, and
   * shared callees speed the descent up. So where a stack may have no room to spare, it asks C1 and
   * waits.
   */
  private static long awaitingC1() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label tooLong = p.label();
    Word handle = p.argument(0);
    Word method = p.load(handle, 0);
    Word thread = p.argument(6);
    Word wasInVain = Word.of(Raw.allocate(Long.BYTES));
    p.jumpUnlessZero(p.load(method, VmMethod.CODE), usual);
    p.jumpUnlessZero(flagOf(p, method, Unpublished.METHOD_NOT_FOR_C1), usual);
    p.jumpUnlessZero(p.load(wasInVain, 0), usual);
    jumpIfShallow(p, method, thread, usual);
    jumpIfStacksAreWide(p, usual);
    jumpUnlessItRecurs(p, method, Word.ZERO, thread, usual);
    await(p, handle, Word.of(WITH_PROFILE), thread, p.variable(Word.of(MOST_WAITS)), tooLong);
    p.jump(usual);
    p.mark(tooLong);
    p.store(wasInVain, 0, Word.ONE);
    p.mark(usual);
    p.passTo(Reports.OF_INTERPRETER.next());
    return p.finish();
  }

  private static void jumpIfStacksAreWide(Procedure p, Label target) {
    long areWide = Native.ownFunction("has_wide_stacks");
    if (areWide != 0) {
      p.jumpUnlessZero(p.call(areWide), target);
    }
  }

  private static void jumpIfShallow(Procedure p, Word method, Word thread, Label shallow) {
    jumpIfUsesLess(p, thread, DEEP_SHIFT_AFTER_HAND_OVER, shallow);
    Label deep = p.label();
    p.jumpUnlessZero(flagOf(p, method, HANDED_OVER), deep);
    jumpIfUsesLess(p, thread, DEEP_SHIFT, shallow);
    p.mark(deep);
  }

  private static void jumpIfUsesLess(Procedure p, Word thread, int shift, Label target) {
    Word base = p.load(thread, VmTables.offset("JavaThread::_stack_base"));
    Word size = p.load(thread, VmTables.offset("JavaThread::_stack_size"));
    p.jumpIf(p.subtract(base, p.buffer(0)), Test.BELOW, p.shift(size, -shift), target);
  }

  /**
   * An interpreted frame holds its method's address, and a compiled one has an address in its code
   * beside it. A stale word that looks so can only cost a wait.
   *
   * @param code that which reports, or 0 for the interpreter
   */
  private static void jumpUnlessItRecurs(
      Procedure p, Word method, Word code, Word thread, Label target) {
    Label search = p.label();
    Label frame = p.label();
    long anchor = VmTables.offset("JavaThread::_anchor");
    Word at = p.load(thread, anchor + VmTables.offset("JavaFrameAnchor::_last_Java_sp"));
    Word base = p.load(thread, VmTables.offset("JavaThread::_stack_base"));
    Word end = p.variable(base);
    Label bounded = p.label();
    p.jumpUnlessZero(flagOf(p, method, HANDED_OVER), bounded);
    p.set(end, p.lesser(base, p.add(at, SEARCHED_BYTES)));
    p.mark(bounded);
    Word missing = p.variable(Word.of(RECURRING_FRAMES));
    Word codeBytes = p.variable(Word.ZERO);
    p.jumpIfZero(code, search);
    p.set(codeBytes, p.load(code, Header.SIZE, 4));
    p.mark(search);
    p.jumpIf(at, Test.NOT_BELOW, end, target);
    Word word = p.load(at, 0);
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIf(word, Test.EQUAL, method, frame);
    p.jumpIf(p.subtract(word, code), Test.NOT_BELOW, codeBytes, search);
    p.mark(frame);
    p.set(at, p.add(at, GAP_BYTES));
    p.set(missing, p.add(missing, -1));
    p.jumpUnlessZero(missing, search);
  }

  /** Code with a large frame is dropped for a thread's sake that C2's might overflow as well. */
  private static void jumpIfC2MayNotFit(Procedure p, Word method, Label target) {
    Label fits = p.label();
    jumpIfStacksAreWide(p, fits);
    p.jumpUnlessZero(flagOf(p, method, HANDED_OVER), fits);
    p.jumpUnlessZero(flagOf(p, method, HAD_LARGE_FRAME), target);
    p.mark(fits);
  }

  private static void await(
      Procedure p, Word handle, Word level, Word thread, Word waits, Label tooLong) {
    Label done = p.label();
    VmCompilers.request(p, handle, level, thread);
    Label again = p.here();
    p.jumpIfZero(flagOf(p, p.load(handle, 0), Unpublished.METHOD_QUEUED), done);
    VmProcedure.leaveVm(p, thread);
    p.call(Native.function("usleep"), Word.of(WAIT_US));
    VmProcedure.enterVm(p, thread);
    p.set(waits, p.add(waits, -1));
    p.jumpUnlessZero(waits, again);
    p.jump(tooLong);
    p.mark(done);
  }

  private static Word flagOf(Procedure p, Word method, int flag) {
    return p.and(p.load(method, VmMethod.FLAGS, 4), flag);
  }
}
