package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmCode;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * What each piece of shared code relies on that the {@link Tripwires} watch, so that they discard
 * no other code. A reliance is the address of a class plus a kind, or else the form of a symbol
 * that marks the code.
 *
 * <p>The list ends with a zero. {@link Assembly} puts it where the VM frees it with the code.
 */
public final class Reliances {
  /** The code has folded one of the class's fields. */
  static final int FIELDS = 0;

  /** It has instructions of the class's, and takes what they name for resolved. */
  static final int RESOLUTIONS = 1;

  /** In place of a reliance, for all shared code. */
  static final long ANY = 0;

  /** What the VM calls compiled methods. Only shared code has this copy of the word. */
  static final long NAME = Raw.allocate("nmethod");

  /** More than a {@code DeoptimizationScope} takes. */
  private static final int SCOPE_BYTES = Unpublished.DEOPTIMIZATION_SCOPE_BYTES;

  /** Our {@code NMethodClosure} has these behind the address of its one function. */
  private static final int VISITOR_RELIANCE = 8;

  private static final int VISITOR_SCOPE = 16;

  private Reliances() {}

  /** Returns the list's size, which is at most a word for each symbol and one more. */
  static long write(long list, Image image, Object[] symbols) {
    long bytes = 0;
    long last = 0;
    for (int i = 0; i < symbols.length; i++) {
      byte form = image.forms()[i];
      long reliance = last;
      if (form == Image.FOLDED && symbols[i] instanceof Class<?> holder) {
        reliance = VmClass.addressOf(holder) + FIELDS;
      } else if (form == Image.LARGE_FRAME || form == Image.RAW_ACCESS) {
        reliance = form;
      } else if ((i == 0 || form == Image.INLINED) && symbols[i] instanceof VmMethod method) {
        reliance = VmClass.addressOf(method.holder.mirror()) + RESOLUTIONS;
      }
      if (reliance != last) {
        Raw.UNSAFE.putLong(null, list + bytes, reliance);
        bytes += Long.BYTES;
        last = reliance;
      }
    }
    Raw.UNSAFE.putLong(null, list + bytes, 0);
    return bytes + Long.BYTES;
  }

  /**
   * Assembles a function for a thread in the VM. It takes a reliance, and returns once no frame
   * runs code that has it.
   *
   * <p>It raises {@link Vm#DISCARDS}, so that all verdicts are dropped. An install reads that count
   * under the same lock, and so either fails or has its code in place by then.
   */
  public static long discarder() {
    return discarder(hasReliance());
  }

  /** The same for the code that another function picks. That takes the code and the argument. */
  static long discarder(long picks) {
    Procedure p = new Procedure();
    Word hierarchy = p.valueOf(Unexported.COMPILE_LOCK);
    p.call(InstallProcedure.LOCK, hierarchy);
    OvertakenCompiles.countDiscard(p);
    p.call(InstallProcedure.UNLOCK, hierarchy);

    Word visitor = p.buffer(VISITOR_SCOPE + SCOPE_BYTES);
    Word scope = p.add(visitor, VISITOR_SCOPE);
    p.store(visitor, VISITOR_RELIANCE, p.argument(0));
    p.call(Unexported.DEOPTIMIZATION_SCOPE_NEW, scope);
    visitAllCode(p, visitor, marker(picks));
    p.call(Unexported.DEOPTIMIZATION_SCOPE_DEOPTIMIZE_MARKED, scope);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** Has a function called with the visitor and each compiled method. It sets the first word. */
  public static void visitAllCode(Procedure p, Word visitor, long function) {
    long functions = Raw.allocate(Long.BYTES);
    Raw.UNSAFE.putLong(null, functions, VmCode.forMethods(function));
    p.store(visitor, 0, Word.of(functions));
    Word cache = p.valueOf(Unexported.CODE_CACHE_LOCK);
    p.call(InstallProcedure.LOCK_AT_ONCE, cache);
    p.call(Unexported.CODE_CACHE_NMETHODS_DO, visitor);
    p.call(InstallProcedure.UNLOCK, cache);
  }

  public static void jumpIfUnloading(Procedure p, Word code, Label target) {
    p.jumpUnlessZero(p.low(p.call(Unexported.NMETHOD_IS_UNLOADING, code), 1), target);
  }

  /** It also meets code that takes no more calls, whose frames may still be running. */
  private static long marker(long picks) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word visitor = p.argument(0);
    Word code = p.argument(1);
    jumpIfUnloading(p, code, done);
    p.jumpIfZero(p.call(picks, code, p.load(visitor, VISITOR_RELIANCE)), done);
    p.call(Unexported.DEOPTIMIZATION_SCOPE_MARK, p.add(visitor, VISITOR_SCOPE), code, Word.ZERO);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long hasReliance() {
    Procedure p = new Procedure();
    Label no = p.label();
    Label yes = p.label();
    Word code = p.argument(0);
    Word wanted = p.argument(1);
    p.jumpIf(p.load(code, Header.NAME), Test.UNEQUAL, Word.of(NAME), no);
    p.jumpIf(wanted, Test.EQUAL, Word.of(ANY), yes);
    Word at = Assembly.reliancesOf(p, code);
    Label next = p.here();
    Word reliance = p.load(at, 0);
    p.jumpIfZero(reliance, no);
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIf(reliance, Test.UNEQUAL, wanted, next);
    p.mark(yes);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }
}
