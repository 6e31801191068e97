package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * Keeps our threads from having the JDK's methods compiled through which buffers reach memory, once
 * the service may have mapped a file. Their code would throw late after a fault in that file, and
 * without their frames, where plain {@code java} still interprets them.
 */
public final class RawAccessors {
  /** A spare bit among a method's flags: the last request for it was the service's. */
  private static final int WAS_ASKED_FOR = 1 << 23;

  private static final String SCOPED_ACCESS = "jdk/internal/misc/ScopedMemoryAccess";
  private static final String UNSAFE = "jdk/internal/misc/Unsafe";

  private RawAccessors() {}

  /** Tells whether it is such a method, and a file may have been mapped. */
  public static boolean isLeftToTheService(VmMethod method) {
    return !ForeignCode.isAbsent()
        && (method.holder.isCalled(UNSAFE) || method.holder.isCalled(SCOPED_ACCESS));
  }

  /**
   * Assembles a function for a thread in the VM, which discards the JVM's own code for them. So it
   * does C1's code from a hand-over, which may have inlined them into a method that is cold.
   */
  static long discarder() {
    Procedure p = new Procedure();
    Label no = p.label();
    Label yes = p.label();
    Label byName = p.label();
    Word level = p.load(p.argument(0), Header.LEVEL, 1);
    p.jumpIfZero(level, no); // It calls a native method.
    Word method = p.load(p.argument(0), Header.METHOD);
    p.jumpIf(level, Test.EQUAL, Word.of(Header.TOP_LEVEL), byName);
    p.jumpUnlessZero(p.and(p.load(method, VmMethod.FLAGS, 4), Descents.HANDED_OVER), yes);
    p.mark(byName);
    jumpUnlessIsOne(p, method, no);
    p.mark(yes);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return Reliances.discarder(p.finish());
  }

  /**
   * For a hook on requests to the compilers. All threads share a method's counter, and whoever
   * makes its 128th call asks. So only the second of two requests in a row of the service's shows
   * that the service itself has made the method hot.
   */
  static void dropUnearned(Procedure p, Word method, long isOwnThread, Word thread) {
    Label usual = p.label();
    Label ofTheService = p.label();
    jumpUnlessIsOne(p, method, usual);
    p.jumpIfZero(p.call(isOwnThread, thread), ofTheService);
    p.setBits(method, VmMethod.FLAGS, WAS_ASKED_FOR, false);
    p.give(Word.ZERO);
    p.mark(ofTheService);
    p.jumpUnlessZero(p.and(p.load(method, VmMethod.FLAGS, 4), WAS_ASKED_FOR), usual);
    p.setBits(method, VmMethod.FLAGS, WAS_ASKED_FOR, true);
    p.give(Word.ZERO);
    p.mark(usual);
  }

  private static void jumpUnlessIsOne(Procedure p, Word method, Label target) {
    Label isOne = p.label();
    Word holder = MethodWords.nameOfHolder(p, method);
    p.jumpIf(holder, Test.EQUAL, symbol(SCOPED_ACCESS), isOne);
    p.jumpIf(holder, Test.UNEQUAL, symbol(UNSAFE), target);
    p.mark(isOne);
  }

  private static Word symbol(String name) {
    return Word.of(VmSymbol.intern(name));
  }
}
