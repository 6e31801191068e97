package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;
import fleetwarm.hotspot.wire.KeeperProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes {@code heap.so}, which adds room for the agent to the JVM's heap. A heap cannot grow past
 * its limit once Java runs, so this is a native agent. It lets the JVM work out all sizes as usual,
 * and raises the limit just before the heap is made. {@link PlainLimits} hides that from the
 * service. It also takes {@link QuestionNotes}, marks {@link FieldIds}, watches {@link
 * NativeBindings}, sets a {@link ClassBase}, and has {@link WideStacks} if its option is {@code
 * stacks}. It does nothing in a JVM that it does not know, or with no option, which means that the
 * launcher has not named it and no agent would hide the room. Run as a program, it is a {@link
 * KeeperProgram}.
 */
public final class HeapLibrary {
  /** More than a seeder of a large service holds. It is rounded up to the collector's unit. */
  private static final long ADDED_BYTES = 8 << 20;

  /** The JVM's table of names grows only once its chains are long, which slows a large boot. */
  private static final long USUAL_BUCKETS = 1 << 15;

  private static final long BUCKETS = 1 << 18;

  /** The place of {@code create_heap} among the virtual functions of {@code GCArguments}. */
  private static final int CREATE_HEAP = Unpublished.VIRTUAL_CREATE_HEAP;

  /** More than that class has. */
  private static final int VIRTUAL_FUNCTIONS = 16;

  private final SharedObject library = new SharedObject();
  private final JvmSymbols symbols = new JvmSymbols(library);
  private final PlainLimits limits = new PlainLimits(library, symbols);
  private final int createHeap = library.variable(1);
  private final int noRoom = library.addBytes("no room\0".getBytes(US_ASCII));
  private final int isCramped = library.variable(1);

  /**
   * The first letter of {@code heap}, {@code stacks} or {@code ask}. With the last it prints
   * whether the heap is cramped.
   */
  private final int option = library.variable(1);

  private HeapLibrary() {}

  /** Takes the file's path. */
  public static void main(String[] args) throws IOException {
    HeapLibrary heap = new HeapLibrary();
    int hook = heap.library.addHidden(heap.createLargerHeap());
    int widenStacks = new WideStacks(heap.library, heap.symbols).export();
    int noteQuestions = new QuestionNotes(heap.library, heap.symbols).export();
    int markIds = new FieldIds(heap.library, heap.symbols).export();
    int spareClasses = new SparedClasses(heap.library, heap.symbols).export();
    int watchBindings = new NativeBindings(heap.library, heap.symbols).export();
    int baseClasses = new ClassBase(heap.library, heap.symbols).export();
    heap.library.add(
        "Agent_OnLoad",
        heap.onLoad(
            hook, widenStacks, noteQuestions, markIds, spareClasses, watchBindings, baseClasses));
    heap.library.add("fleetwarm_is_cramped", heap.tellIfCramped());
    heap.limits.export();
    heap.library.addProgram(KeeperProgram.asProcess());
    Files.write(Path.of(args[0]), heap.library.finish("fleetwarm-heap.so"));
  }

  /** Only the old generation grows. Sizes of regions and of the young one stay plain java's. */
  private Procedure createLargerHeap() {
    Procedure p = new Procedure();
    Label unchanged = p.label();
    Word added =
        p.add(p.or(Word.of(ADDED_BYTES - 1), p.add(symbols.valueOf(p, Needed.UNIT), -1)), 1);
    Word limit = symbols.valueOf(p, Needed.LIMIT);
    Label grow = p.label();
    p.jumpIfZero(p.load(symbols.addressOf(p, Needed.COMPRESSES), 0, 1), grow);
    // Past 2 or 30 GB the JVM picks the next encoding of references, but past this it has none.
    Word most = p.call(symbols.addressOf(p, Needed.MOST_COMPRESSED));
    p.jumpIf(most, Test.BELOW, p.add(limit, added), unchanged);

    p.mark(grow);
    p.store(symbols.addressOf(p, Needed.LIMIT), 0, p.add(limit, added));
    p.store(
        symbols.addressOf(p, Needed.OLD_LIMIT),
        0,
        p.add(symbols.valueOf(p, Needed.OLD_LIMIT), added));
    Word heap = p.call(library.load(p, createHeap), p.argument(0));
    limits.note(p, heap, added);
    p.give(heap);
    p.mark(unchanged);
    library.store(p, isCramped, Word.ONE);
    Label unasked = p.label();
    p.jumpIf(library.load(p, option), Test.UNEQUAL, Word.of('a'), unasked);
    library.call(p, "puts", library.address(p, noRoom));
    p.mark(unasked);
    p.give(p.call(library.load(p, createHeap), p.argument(0)));
    return p;
  }

  /** The flag is experimental, and to unlock it would unlock the service's options too. */
  private void enlargeSymbolTable(Procedure p) {
    Label given = p.label();
    p.jumpIf(
        symbols.valueOf(p, Needed.SYMBOL_BUCKETS), Test.UNEQUAL, Word.of(USUAL_BUCKETS), given);
    p.store(symbols.addressOf(p, Needed.SYMBOL_BUCKETS), 0, Word.of(BUCKETS));
    p.mark(given);
  }

  private Procedure tellIfCramped() {
    Procedure p = new Procedure();
    p.give(library.load(p, isCramped));
    return p;
  }

  /** The collector's {@code GCArguments} get a copy of their virtual functions, with the hook. */
  private Procedure onLoad(int hook, int widenStacks, int... parts) {
    Procedure p = new Procedure();
    Label done = p.label();
    Label heap = p.label();
    p.jumpIfZero(p.argument(1), done);
    library.store(p, option, p.load(p.argument(1), 0, 1));
    symbols.find(p, done);
    for (int part : parts) {
      p.call(library.address(p, part), p.argument(1));
    }
    enlargeSymbolTable(p);
    p.jumpIf(library.load(p, option), Test.UNEQUAL, Word.of('s'), heap);
    p.call(library.address(p, widenStacks));
    p.mark(heap);
    Word arguments = symbols.valueOf(p, Needed.ARGUMENTS);
    p.jumpIfZero(arguments, done);
    Word functions = p.load(arguments, 0);
    Word original = p.load(functions, CREATE_HEAP);
    symbols.jumpUnlessOneOf(
        p,
        original,
        done,
        Needed.CREATE_G1,
        Needed.CREATE_SERIAL,
        Needed.CREATE_PARALLEL,
        Needed.CREATE_Z);
    Word copy = library.address(p, library.variable(VIRTUAL_FUNCTIONS));
    library.call(p, "memmove", copy, functions, Word.of((long) VIRTUAL_FUNCTIONS * Long.BYTES));
    library.store(p, createHeap, original);
    p.store(copy, CREATE_HEAP, library.address(p, hook));
    p.store(arguments, 0, copy);
    p.mark(done);
    p.give(Word.ZERO);
    return p;
  }
}
