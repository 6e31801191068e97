package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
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

  /** Both calls that it redirects come early in their functions. */
  private static final int SEARCHED_BYTES = 1024;

  private static final int CALL = 0xE8;
  private static final int CALL_BYTES = 5;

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
    redirect(p, Needed.ATTACH_THREAD, Needed.MASK_SIGNALS, attaching, done);
    redirect(p, Needed.START_THREAD, Needed.STACK_SIZE, sizing, done);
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

  private void redirect(Procedure p, Needed caller, Needed original, int hook, Label done) {
    Word next = p.add(symbols.addressOf(p, caller), CALL_BYTES);
    Word end = p.add(next, SEARCHED_BYTES);
    Label search = p.here();
    p.set(next, p.add(next, 1));
    p.jumpIf(next, Test.EQUAL, end, done);
    p.jumpIf(p.load(next, -CALL_BYTES, 1), Test.UNEQUAL, Word.of(CALL), search);
    Word callee = p.add(next, p.withSign(p.load(next, -Integer.BYTES, Integer.BYTES)));
    p.jumpIf(callee, Test.UNEQUAL, symbols.addressOf(p, original), search);

    Word distance = p.subtract(library.address(p, hook), next);
    p.jumpIf(p.withSign(distance), Test.UNEQUAL, distance, done);
    Word page = p.and(p.add(next, -Integer.BYTES), -Native.PAGE);
    Word bytes = p.subtract(next, page);
    Word writable = Word.of(Native.READ | Native.WRITE | Native.EXECUTE);
    p.jumpUnlessZero(p.low(library.call(p, "mprotect", page, bytes, writable), 4), done);
    p.store(next, -Integer.BYTES, distance, Integer.BYTES);
    library.call(p, "mprotect", page, bytes, Word.of(Native.READ | Native.EXECUTE));
  }
}
