package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Picks the classes that C2 is to test for at a call, by the methods that it has inlined on its way
 * there. C2 gets each class from its own factory, whose content is the compile's record. So each is
 * kept loaded while C2 works, and is claimed like one from the VM's own profile.
 */
final class Guesses {
  static final int MOST = ContextTree.ROWS;

  // The result has all calls, and then rows of C2's view of a class and its count, or of zeros.
  static final int CALLS = 0;
  static final int FIRST_ROW = 8;
  static final int BYTES = FIRST_ROW + ContextTree.ROW * MOST;

  static final int LEAST_SAMPLES = 8;

  /** A class needs one call in so many. */
  private static final int RARE = 14;

  private static final int USE_BITS = 15;
  private static final int WITHHELD = 4;

  /**
   * By the hash of a class that is guessed, or of a method that is compiled with guesses: the
   * highest number of such a compile, and whether it is withheld. One that shares its hash with a
   * withheld one only goes without tests.
   */
  private final long uses = ContextTree.untouched((long) Long.BYTES << USE_BITS);

  private final ContextTree tree;
  private final long guessed = Raw.allocate(Integer.BYTES);
  private final long placeOfUse = placing();

  /** {@code (C2's state, result)}: fills the result in, and tells whether it has any class. */
  final long pick;

  Guesses(ContextTree tree) {
    this.tree = tree;
    pick = picking();
  }

  /** For how many calls C2 has had guesses. */
  int calls() {
    return Raw.UNSAFE.getIntVolatile(null, guessed);
  }

  /** Ends the guesses of a class, or in a method. Tells whether a compile may have had any. */
  boolean withhold(long subject, int compileId) {
    long place = Native.call(placeOfUse, subject, 0, 0);
    Raw.UNSAFE.putIntVolatile(null, place + WITHHELD, 1);
    return Raw.UNSAFE.getIntVolatile(null, place) >= compileId;
  }

  private long placing() {
    Procedure p = new Procedure();
    p.give(p.add(p.shift(ContextTree.hash(p, p.argument(0), USE_BITS), 3), uses));
    return p.finish();
  }

  private long picking() {
    Procedure p = new Procedure();
    Label none = p.label();
    Label done = p.label();
    Word result = p.argument(1);
    Word node = contextOf(p, p.argument(0), none);
    Word calls = p.load(node, ContextTree.CALLS);
    Word counts = p.buffer(ContextTree.NODE);
    p.call(Native.function("memcpy"), counts, node, Word.of(ContextTree.NODE));
    p.call(Native.function("memset"), result, Word.ZERO, Word.of(BYTES));
    p.store(result, CALLS, calls);
    Word thread = p.call(Unexported.THREAD_LOCAL_STORAGE_THREAD);
    Word environment = p.load(thread, Unpublished.COMPILER_THREAD_ENV);
    Word task = p.load(environment, Unpublished.ENV_TASK);
    use(p, p.load(task, "CompileTask::_method"), task, none);
    Word next = p.add(result, FIRST_ROW);

    VmProcedure.enterVm(p, thread);
    Label again = p.here();
    p.jumpIf(next, Test.EQUAL, p.add(result, BYTES), done);
    Word row = strongestOf(p, counts);
    Word count = p.load(row, ContextTree.COUNT);
    p.store(row, ContextTree.COUNT, Word.ZERO);
    p.jumpIf(calls, Test.NOT_BELOW, p.multiply(count, Word.of(RARE)), done);
    // Not from the copy: the collector may have run since that was made.
    Word klass = p.load(p.add(node, p.subtract(row, counts)), 0);
    p.jumpIfZero(klass, again);
    // ZGC knows a class to be dead a while before it is taken out of the tree.
    p.jumpIfZero(ContextTree.isAlive(p, klass), again);
    use(p, klass, task, again);
    long viewOf = Libjvm.symbol(Unexported.CI_OBJECT_FACTORY_GET_METADATA);
    p.store(next, 0, p.call(viewOf, p.load(environment, Unpublished.ENV_FACTORY), klass));
    p.store(next, ContextTree.COUNT, count);
    p.set(next, p.add(next, ContextTree.ROW));
    p.jump(again);
    p.mark(done);
    VmProcedure.leaveVm(p, thread);
    p.jumpIfZero(p.load(result, FIRST_ROW), none);
    p.increase(Word.of(guessed), 0, 1);
    p.give(Word.ONE);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }

  /**
   * The node for the longest end of C2's chain that has enough samples. A root does not speak for a
   * caller that was hardly seen.
   */
  private Word contextOf(Procedure p, Word state, Label none) {
    Label unknown = p.label();
    Label done = p.label();
    Word best = p.variable(Word.ZERO);
    Label outwards = p.here();
    p.jumpIfZero(state, done);
    Word method = p.load(state, Unpublished.STATE_METHOD);
    p.jumpIfZero(method, done);
    Word bci = p.load(state, Unpublished.STATE_BCI, 4);
    Word site = ContextTree.site(p, p.load(method, Unpublished.CI_SUBJECT), bci);
    Word node = p.call(tree.find, best, site);
    p.jumpIfZero(node, unknown);
    p.jumpIf(p.load(node, ContextTree.SAMPLES, 4), Test.BELOW, Word.of(LEAST_SAMPLES), unknown);
    p.set(best, node);
    p.set(state, p.load(state, Unpublished.STATE_CALLER));
    p.jump(outwards);
    p.mark(unknown);
    p.jumpIfZero(best, none);
    p.jumpIfZero(p.load(best, ContextTree.PARENT), none);
    p.mark(done);
    return best;
  }

  private static Word strongestOf(Procedure p, Word node) {
    Word strongest = p.add(node, ContextTree.FIRST_ROW);
    for (int row = 1; row < ContextTree.ROWS; row++) {
      Label weaker = p.label();
      Word other = p.add(node, ContextTree.FIRST_ROW + (long) ContextTree.ROW * row);
      Word count = p.load(other, ContextTree.COUNT);
      p.jumpIf(p.load(strongest, ContextTree.COUNT), Test.NOT_BELOW, count, weaker);
      p.set(strongest, other);
      p.mark(weaker);
    }
    return strongest;
  }

  /** Notes that a compile uses a class or a method, unless that is withheld. */
  private void use(Procedure p, Word subject, Word task, Label withheld) {
    Label noted = p.label();
    Word place = p.call(placeOfUse, subject);
    p.jumpUnlessZero(p.load(place, WITHHELD, 4), withheld);
    Word id = p.load(task, "CompileTask::_compile_id", 4);
    Label raise = p.here();
    Word highest = p.load(place, 0, 4);
    p.jumpIf(highest, Test.NOT_BELOW, id, noted);
    p.exchange(place, 0, highest, id);
    p.jump(raise);
    p.mark(noted);
  }
}
