package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;

/**
 * The part of {@code heap.so} that doubles the stack of each Java thread that the JVM starts, since
 * a frame of shared code may be twice as large as the interpreter's. Pages that a thread does not
 * reach cost no memory. The main thread exists already, so the launcher sizes that one. It also
 * notes when a thread comes whose stack it cannot double.
 */
final class WideStacks {
  /** Of HotSpot's {@code os::ThreadType}. */
  private static final int JAVA_THREAD = Unpublished.THREAD_OF_JAVA;

  /** The system might refuse twice as much as a larger one. The launcher has the same limit. */
  private static final long LARGEST_DOUBLED = 256 << 20;

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int areWide;
  private final int mainThread;

  WideStacks(SharedObject library, JvmSymbols symbols) {
    this.library = library;
    this.symbols = symbols;
    areWide = library.variable(1);
    mainThread = library.variable(1);
  }

  /**
   * Adds its procedures. Returns the place of the one that turns it on, which must run before the
   * JVM has started a thread.
   */
  int export() {
    Procedure ask = new Procedure();
    ask.give(library.load(ask, areWide));
    library.add("fleetwarm_has_wide_stacks", ask);
    int sizing = library.add("fleetwarm_stack_size", doubling());
    int attaching = library.addHidden(notingAttached());
    Procedure p = new Procedure();
    Label done = p.label();
    library.store(p, mainThread, library.call(p, "pthread_self"));
    symbols.redirect(p, Needed.ATTACH_THREAD, Needed.MASK_SIGNALS, attaching, done);
    symbols.redirect(p, Needed.START_THREAD, Needed.STACK_SIZE, sizing, done);
    library.store(p, areWide, Word.ONE);
    p.mark(done);
    p.give(Word.ZERO);
    return library.add("fleetwarm_widen_stacks", p);
  }

  private Procedure doubling() {
    Procedure p = new Procedure();
    Label unchanged = p.label();
    Label huge = p.label();
    Word size = p.call(symbols.addressOf(p, Needed.STACK_SIZE), p.argument(0), p.argument(1));
    p.jumpIf(p.low(p.argument(0), 4), Test.UNEQUAL, Word.of(JAVA_THREAD), unchanged);
    p.jumpIf(Word.of(LARGEST_DOUBLED), Test.BELOW, size, huge);
    p.give(p.add(size, size));
    p.mark(huge);
    library.store(p, areWide, Word.ZERO);
    p.mark(unchanged);
    p.give(size);
    return p;
  }

  /** The main thread attaches itself again once {@code main} has returned. */
  private Procedure notingAttached() {
    Procedure p = new Procedure();
    Label done = p.label();
    p.jumpIf(library.call(p, "pthread_self"), Test.EQUAL, library.load(p, mainThread), done);
    library.store(p, areWide, Word.ZERO);
    p.mark(done);
    p.give(p.call(symbols.addressOf(p, Needed.MASK_SIGNALS), p.argument(0)));
    return p;
  }
}
