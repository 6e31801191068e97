package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.ToolInterface;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;

/**
 * The part of {@code heap.so} that takes the agent's classes out of each request to retransform.
 * What another agent wove into them could not find its helpers, and would throw on the service's
 * threads too.
 */
final class SparedClasses {
  private static final int RETRANSFORM = 151 * Long.BYTES;
  private static final Word OUT_OF_MEMORY = Word.of(110);

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int original;

  /** The VM's record of the agent's class loader. */
  private final int loader;

  // The offsets that lead from a class's object to such a record.
  private final int klassAt;
  private final int loaderAt;

  SparedClasses(SharedObject library, JvmSymbols symbols) {
    this.library = library;
    this.symbols = symbols;
    original = library.variable(1);
    loader = library.variable(1);
    klassAt = library.variable(1);
    loaderAt = library.variable(1);
  }

  /** Adds its procedures. Returns the place of the one that must run before any Java code. */
  int export() {
    Procedure tell = new Procedure();
    library.store(tell, klassAt, tell.argument(1));
    library.store(tell, loaderAt, tell.argument(2));
    library.store(tell, loader, tell.argument(0));
    tell.give(Word.ZERO);
    library.add("fleetwarm_spare_classes", tell);

    int filter = library.addHidden(filter());
    Procedure p = new Procedure();
    Label done = p.label();
    Word table = symbols.addressOf(p, Needed.TOOL_FUNCTIONS);
    p.jumpUnlessZero(library.load(p, original), done);
    library.store(p, original, p.load(table, RETRANSFORM));
    p.store(table, RETRANSFORM, library.address(p, filter));
    p.mark(done);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  /** The VM itself answers a request that makes no sense. */
  private Procedure filter() {
    Procedure p = new Procedure();
    Label unchanged = p.label();
    Label noMemory = p.label();
    Label keeps = p.label();
    Label copied = p.label();
    Word count = p.low(p.argument(1), Integer.BYTES);
    p.jumpIf(p.add(count, -1), Test.NOT_BELOW, Word.of(Integer.MAX_VALUE), unchanged);
    p.jumpIfZero(p.argument(2), unchanged);
    p.jumpIfZero(library.load(p, loader), unchanged);
    Word jni = ToolInterface.jniOf(p, symbols.addressOf(p, Needed.JAVA_VM), unchanged);
    Word others = library.call(p, "calloc", count, Word.of(Long.BYTES));
    p.jumpIfZero(others, noMemory);

    Word kept = p.variable(Word.ZERO);
    Word at = p.variable(p.argument(2));
    Word end = p.add(at, p.shift(count, 3));
    Label next = p.here();
    p.jumpIf(at, Test.EQUAL, end, copied);
    Word type = p.load(at, 0);
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIfZero(type, keeps);
    Word klass =
        p.call(
            symbols.addressOf(p, Needed.GET_LONG), jni, Word.ZERO, type, library.load(p, klassAt));
    p.jumpIfZero(klass, keeps);
    Word its = p.load(p.add(klass, library.load(p, loaderAt)), 0);
    p.jumpIf(its, Test.EQUAL, library.load(p, loader), next);
    p.mark(keeps);
    p.store(p.add(others, p.shift(kept, 3)), 0, type);
    p.set(kept, p.add(kept, 1));
    p.jump(next);

    p.mark(copied);
    Word error = p.call(library.load(p, original), p.argument(0), kept, others);
    library.call(p, "free", others);
    p.give(error);
    p.mark(noMemory);
    p.give(OUT_OF_MEMORY);
    p.mark(unchanged);
    p.passTo(library.load(p, original));
    return p;
  }
}
