package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Prefixes;
import fleetwarm.hotspot.vm.Roots;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * The hooks that let C2 join strings fast, although shared code takes no text for constant. A
 * service can overwrite a literal unseen, and the bytes of a concatenation's own pieces too.
 */
public final class Joining {

  // What a chain of a builder's calls does with each of its operands.
  private static final Word STRING = Word.of(0);
  private static final Word INT = Word.of(1);
  private static final Word CHAR = Word.of(2);
  private static final Word FIRST_STRING = Word.of(3);

  private static final long ELEMENTS = VmTables.offset("GrowableArray<int>::_data");

  /** A word that is not 0 once no chain may be joined. */
  private static final long LEAVES_ALL = Raw.allocate(Long.BYTES);

  private final Detours detours = new Detours();
  private final Word key;

  private Joining(Word key) {
    this.key = key;
  }

  /** From now on, each chain of a builder's calls runs as it is written. */
  public static void leaveAllChains() {
    Raw.UNSAFE.putLongVolatile(null, LEAVES_ALL, 1);
  }

  /** Only during a {@link Pause}. The key is that of each thread's {@link Trace}. */
  static void install(Word key) {
    // The end of "testb $IS_CONSTANT, FLAGS(node)", and the start of a far "je".
    int test = Unpublished.NODE_FLAGS | Unpublished.NODE_IS_CONSTANT << 8 | 0x840F << 16;
    Hooks.requireUse(Symbols.find(Unexported.PHASE_STRING_OPTS_COPY_STRING), test);
    Joining hooks = new Joining(key);
    hooks.loadTexts();
    hooks.leaveChainsThatMayBeEmpty();
    hooks.leaveSizedBuilders();
    hooks.foldLengthsOfPieces();
    hooks.markListedPieces();
  }

  /**
   * C2 replaces a chain of a builder's calls by one allocation, and builds constant strings into
   * that code. So while it does, their nodes do not say that they are constants.
   */
  private void loadTexts() {
    long copy = Detours.callee(Hook.TEXT_OF_NUMBER);
    Procedure c = new Procedure();
    Word flags = disguise(c, c.argument(2));
    Word end =
        c.call(
            copy,
            c.argument(0),
            c.argument(1),
            c.argument(2),
            c.argument(3),
            c.argument(4),
            c.argument(5));
    restore(c, c.argument(2), flags);
    c.give(end);
    detours.redirect(Hook.TEXT_OF_NUMBER, c.finish());

    // It calls itself for each operand, so that its frames remember them. The third is an index.
    Procedure p = new Procedure();
    Label last = p.label();
    Label other = p.label();
    Word chain = p.argument(1);
    Word index = p.argument(2);
    p.jumpIf(index, Test.NOT_BELOW, p.load(chain, Unpublished.CHAIN_MODES, 4), last);
    jumpUnlessString(p, modeAt(p, chain, index), other);
    Word node = operandAt(p, chain, index);
    Word before = disguise(p, node);
    p.call(p.start(), p.argument(0), chain, p.add(index, 1));
    restore(p, node, before);
    p.give(Word.ZERO);
    p.mark(other);
    p.give(p.call(p.start(), p.argument(0), chain, p.add(index, 1)));
    p.mark(last);
    p.give(p.call(Unexported.PHASE_STRING_OPTS_REPLACE_STRING_CONCAT, p.argument(0), chain));
    Procedure first = new Procedure();
    Label untraced = first.label();
    Word trace = first.call(Hooks.GET, key);
    first.jumpIfZero(trace, untraced);
    first.store(trace, Trace.HAS_JOINED_CHAIN, Word.ONE);
    first.mark(untraced);
    first.give(first.call(p.finish(), first.argument(0), first.argument(1), Word.ZERO));
    detours.redirect(Hook.JOINED_CHAIN, first.finish());
  }

  /** Gives the flags that it had. */
  private static Word disguise(Procedure p, Word node) {
    Word flags = p.load(node, Unpublished.NODE_FLAGS, 1);
    p.store(node, Unpublished.NODE_FLAGS, p.and(flags, ~Unpublished.NODE_IS_CONSTANT), 1);
    return flags;
  }

  private static void restore(Procedure p, Word node, Word flags) {
    Word now = p.load(node, Unpublished.NODE_FLAGS, 1);
    p.store(node, Unpublished.NODE_FLAGS, p.or(now, p.and(flags, Unpublished.NODE_IS_CONSTANT)), 1);
  }

  /**
   * An empty builder gives the literal, where C2 would make a new string. So a chain stays as it is
   * written unless it has a number, a character or a constant text. So does one with a null.
   */
  private void leaveChainsThatMayBeEmpty() {
    long original = Detours.callee(Hook.CANDIDATE_CHAIN);
    Procedure p = new Procedure();
    Label leave = p.label();
    Label fills = p.label();
    Label done = p.label();
    p.jumpUnlessZero(p.load(Word.of(LEAVES_ALL), 0), leave);
    Word chain = p.call(original, p.argument(0), p.argument(1));
    p.jumpIfZero(chain, leave);
    Word result = p.variable(Word.ZERO);
    Word index = p.variable(Word.of(-1));
    Label next = p.here();
    p.set(index, p.add(index, 1));
    p.jumpIf(index, Test.NOT_BELOW, p.load(chain, Unpublished.CHAIN_MODES, 4), done);
    Word mode = modeAt(p, chain, index);
    p.jumpIf(mode, Test.EQUAL, INT, fills);
    p.jumpIf(mode, Test.EQUAL, CHAR, fills);
    jumpUnlessString(p, mode, next);
    Word node = operandAt(p, chain, index);
    p.jumpUnlessKind(node, Unexported.CON_P_NODE_VTABLE, next);
    Word type = p.call(Unexported.TYPE_NODE_BOTTOM_TYPE, node);
    p.jumpUnlessKind(type, Unexported.TYPE_INST_PTR_VTABLE, leave);
    Word view = p.load(type, Unpublished.TYPE_CONSTANT);
    p.jumpIfZero(p.call(inVm(length()), view), next);
    p.mark(fills);
    p.set(result, chain);
    p.jump(next);
    p.mark(done);
    p.give(result);
    p.mark(leave);
    p.give(Word.ZERO);
    detours.redirect(Hook.CANDIDATE_CHAIN, p.finish());
  }

  /**
   * A joined chain never allocates the capacity that its builder was given, and so would not throw
   * if that is too large. With this C2 does not know that constructor, as it does not know others.
   */
  private void leaveSizedBuilders() {
    Procedure p = new Procedure();
    Label sized = p.label();
    Word view = p.call(Detours.callee(Hook.SYMBOL_OF_CHAIN), p.argument(0));
    Prefixes.jumpIfStarts(p, p.load(view, Unpublished.CI_SUBJECT), sized, "(I)V");
    p.give(view);
    p.mark(sized);
    p.give(Word.ZERO);
    detours.redirect(Hook.SYMBOL_OF_CHAIN, p.finish());
  }

  /**
   * A concatenation keeps its pieces in strings of its own, which it never hands out. So C2 may
   * fold which array holds the bytes of a string that is no literal, and their encoding.
   */
  private void foldLengthsOfPieces() {
    long original = Detours.callee(Hook.CONSTANT_FIELD);
    Procedure p = new Procedure();
    Label other = p.label();
    Label folds = p.label();
    Word view = p.argument(0);
    Word offset = p.low(p.argument(1), 4);
    Word type = p.call(Unexported.CI_OBJECT_KLASS, view);
    Word string = Word.of(VmClass.addressOf(String.class));
    p.jumpIf(p.load(type, Unpublished.CI_SUBJECT), Test.UNEQUAL, string, other);
    p.jumpIf(offset, Test.EQUAL, offsetOf("coder"), folds);
    p.jumpIf(offset, Test.UNEQUAL, offsetOf("value"), other);
    p.mark(folds);
    p.jumpUnlessZero(p.call(inVm(isLiteral()), view), other);
    Word field = p.buffer(Unpublished.CI_FIELD_BYTES);
    Word hidden = p.call(Unexported.CI_INSTANCE_KLASS_GET_FIELD_BY_OFFSET, type, offset, Word.ZERO);
    p.call(Native.function("memcpy"), field, hidden, Word.of(Unpublished.CI_FIELD_BYTES));
    p.store(field, Unpublished.CI_FIELD_IS_CONSTANT, Word.ONE, 1);
    p.store(field, Unpublished.CI_FIELD_IS_STABLE, p.call(isListedText(), view, offset), 1);
    long ofField = Libjvm.symbol(Unexported.TYPE_MAKE_CONSTANT_FROM_FIELD);
    p.give(p.call(ofField, field, view, p.argument(3), p.argument(2)));
    p.mark(other);
    p.give(p.call(original, view, offset, p.argument(2), p.argument(3)));
    detours.redirect(Hook.CONSTANT_FIELD, p.finish());
  }

  /**
   * One with few operands may share those bytes with its result. All others list their pieces in an
   * array, and only ever copy them, so C2 may fold the bytes too. The mark of such a piece is that
   * this compile has read a field of it which C2 itself never does.
   */
  private void markListedPieces() {
    Procedure p = new Procedure();
    Label wide = p.label();
    Label done = p.label();
    Word array = p.argument(0);
    Word[] arguments = {array, p.argument(1), p.argument(2), p.argument(3), p.argument(4)};
    Word element = p.call(Detours.callee(Hook.CONSTANT_ELEMENT), arguments);
    p.jumpIfZero(element, done);
    Word kind = p.call(Unexported.CI_OBJECT_KLASS, array);
    Word strings = Word.of(VmClass.addressOf(String[].class));
    p.jumpIf(p.load(kind, Unpublished.CI_SUBJECT), Test.UNEQUAL, strings, done);
    Word type = p.variable(element);
    p.jumpUnlessKind(type, Unexported.TYPE_NARROW_OOP_VTABLE, wide);
    p.set(type, p.load(type, Unpublished.NARROW_TYPE_POINTER));
    p.mark(wide);
    p.jumpUnlessKind(type, Unexported.TYPE_INST_PTR_VTABLE, done);
    long read = Libjvm.symbol(Unexported.CI_INSTANCE_FIELD_VALUE_BY_OFFSET);
    p.call(read, p.load(type, Unpublished.TYPE_CONSTANT), offsetOf(Compilation.MARK_OF_A_PIECE));
    p.mark(done);
    p.give(element);
    detours.redirect(Hook.CONSTANT_ELEMENT, p.finish());
  }

  /** Takes the view of a string, and the offset of a field. */
  private static long isListedText() {
    Procedure p = new Procedure();
    Label no = p.label();
    p.jumpIf(p.argument(1), Test.UNEQUAL, offsetOf("value"), no);
    Word flag = Word.of(VmTables.constant("T_BOOLEAN"));
    long find = Libjvm.symbol(Unexported.CI_OBJECT_CHECK_CONSTANT_VALUE_CACHE);
    Word found = p.call(find, p.argument(0), offsetOf(Compilation.MARK_OF_A_PIECE), flag);
    p.jumpIf(p.low(found, 1), Test.UNEQUAL, flag, no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long length() {
    return Libjvm.symbol(Unexported.STRING_UTF8_LENGTH);
  }

  /** Takes a string. A class that has a literal keeps the symbol of its text. */
  private static long isLiteral() {
    Procedure p = new Procedure();
    Label no = p.label();
    Word string = p.argument(0);
    Word symbol = p.call(Unexported.STRING_AS_SYMBOL_OR_NULL, string);
    p.jumpIfZero(symbol, no);
    Word interned = p.call(Unexported.STRING_TABLE_LOOKUP_SYMBOL, symbol);
    p.call(Unexported.SYMBOL_DECREMENT_REFCOUNT, symbol);
    p.jumpIf(interned, Test.UNEQUAL, string, no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** For a compiler's thread: calls a function that does not block, with the object of a view. */
  private static long inVm(long function) {
    Procedure p = new Procedure();
    Word thread = p.call(Unexported.THREAD_LOCAL_STORAGE_THREAD);
    VmProcedure.enterVm(p, thread);
    Word handle = p.load(p.argument(0), Unpublished.CI_SUBJECT);
    Word result = p.call(function, Roots.resolve(p, handle));
    VmProcedure.leaveVm(p, thread);
    p.give(result);
    return p.finish();
  }

  private static Word offsetOf(String field) {
    return Word.of(Raw.UNSAFE.objectFieldOffset(String.class, field));
  }

  private static Word modeAt(Procedure p, Word chain, Word index) {
    return p.load(
        p.add(p.load(chain, Unpublished.CHAIN_MODES + ELEMENTS), p.shift(index, 2)), 0, 4);
  }

  private static Word operandAt(Procedure p, Word chain, Word index) {
    Word inputs = p.load(p.load(chain, Unpublished.CHAIN_OPERANDS), Unpublished.NODE_INPUTS);
    return p.load(p.add(inputs, p.shift(index, 3)), 0);
  }

  private static void jumpUnlessString(Procedure p, Word mode, Label target) {
    Label string = p.label();
    p.jumpIf(mode, Test.EQUAL, STRING, string);
    p.jumpIf(mode, Test.UNEQUAL, FIRST_STRING, target);
    p.mark(string);
  }
}
