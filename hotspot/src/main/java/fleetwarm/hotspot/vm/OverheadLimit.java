package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * Keeps the collections that we cause from counting against the service. After five in a row that
 * took nearly all the time and freed next to nothing, G1 and the parallel collector refuse an
 * allocation even if there is room for it. Ours run with a limit that cannot be reached, which
 * resets the count.
 */
public final class OverheadLimit {
  private static final Word UNREACHABLE_PERCENT = Word.of(101);

  /** A word that is not 0 if the next collection is ours, whichever thread asks for it. */
  private static final Word IS_NEXT_OURS = Word.of(Raw.allocate(Long.BYTES));

  private OverheadLimit() {}

  /** For good. It takes a function that tells whether a thread is ours. */
  public static void liftFor(long isOwnThread) {
    lift(Unexported.VM_G1_COLLECT_VTABLE, Unexported.VM_G1_COLLECT_DOIT, isOwnThread);
    lift(Unexported.VM_PARALLEL_COLLECT_VTABLE, Unexported.VM_PARALLEL_COLLECT_DOIT, isOwnThread);
  }

  /** Assembles the step before a second try of the service's allocation, as plain java has none. */
  public static void liftForNextCollection(Procedure p) {
    p.store(IS_NEXT_OURS, 0, Word.ONE);
  }

  /** The collection runs at a safepoint, so the service never sees the flag changed. */
  private static void lift(String table, String function, long isOwnThread) {
    long collect = Libjvm.symbol(function);
    Procedure p = new Procedure();
    Label ours = p.label();
    Label usual = p.label();
    Word asker = p.load(p.argument(0), Unpublished.OPERATION_CALLER);
    p.jumpUnlessZero(p.load(IS_NEXT_OURS, 0), ours);
    Word plainThread = Word.of(Libjvm.kind(Unexported.JAVA_THREAD_VTABLE));
    p.jumpIf(p.load(asker, 0), Test.UNEQUAL, plainThread, usual);
    p.jumpUnlessZero(p.call(isOwnThread, asker), ours);
    p.mark(usual);
    p.passTo(collect);

    p.mark(ours);
    p.store(IS_NEXT_OURS, 0, Word.ZERO);
    Word limit = Word.of(VmFlags.addressOf("GCTimeLimit"));
    Word percent = p.load(limit, 0, Integer.BYTES);
    p.store(limit, 0, UNREACHABLE_PERCENT, Integer.BYTES);
    p.call(collect, p.argument(0));
    p.store(limit, 0, percent, Integer.BYTES);
    p.give(Word.ZERO);
    Detours.override(table, function, p.finish());
  }
}
