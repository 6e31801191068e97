package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.install.EarlyQuestions;
import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;

/**
 * The part of {@code heap.so} that notes each static whose place anybody asks for, from the JVM's
 * start until the {@link Tripwires} are laid. To lay those before {@code main} would cost each
 * start over 10 ms. {@link EarlyQuestions} reads the notes.
 */
final class QuestionNotes {
  // The places of JNI's functions.
  private static final int NEW_GLOBAL = 21 * Long.BYTES;
  private static final int NEW_WEAK = 226 * Long.BYTES;

  /** A {@code JNINativeMethod} has a name, a descriptor and then its function. */
  private static final int NATIVE_BYTES = 3 * Long.BYTES;

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int notes;

  QuestionNotes(SharedObject library, JvmSymbols symbols) {
    this.library = library;
    this.symbols = symbols;
    notes = library.variable(1);
  }

  /** Adds its procedures. Returns the place of the one that must run before any Java code. */
  int export() {
    Procedure ask = new Procedure();
    ask.give(library.load(ask, notes));
    library.add("fleetwarm_questions", ask);
    int note = library.addHidden(note());
    int byField = library.addHidden(byField(note));
    int byMember = library.addHidden(byMember(note));
    int byName = library.addHidden(byName(note));

    Procedure p = new Procedure();
    Label failed = p.label();
    Word forField = slotOf(p, Needed.NATIVES_OF_UNSAFE, Needed.FIND_BY_FIELD, failed);
    Word forName = slotOf(p, Needed.NATIVES_OF_UNSAFE, Needed.FIND_BY_NAME, failed);
    Word forMember = slotOf(p, Needed.NATIVES_OF_HANDLES, Needed.FIND_BY_MEMBER, failed);
    Word rows = Word.of(EarlyQuestions.MOST + 1);
    Word memory = library.call(p, "calloc", rows, Word.of(EarlyQuestions.ROW_BYTES));
    p.jumpIfZero(memory, failed);
    library.store(p, notes, memory);
    p.store(forField, 0, library.address(p, byField));
    p.store(forName, 0, library.address(p, byName));
    p.store(forMember, 0, library.address(p, byMember));
    p.mark(failed);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  /**
   * In a table of natives that the JDK has yet to register. The function is absent if the JVM has
   * been given this library before, or another installation's, which then takes the notes.
   */
  private Word slotOf(Procedure p, Needed table, Needed function, Label absent) {
    Word slot = p.add(symbols.addressOf(p, table), -Long.BYTES);
    Label next = p.here();
    p.set(slot, p.add(slot, NATIVE_BYTES));
    p.jumpIf(slot, Test.NOT_BELOW, symbols.endOf(p, table), absent);
    p.jumpIf(p.load(slot, 0), Test.UNEQUAL, symbols.addressOf(p, function), next);
    return slot;
  }

  /** The note comes first. If it is too late, the question meets the tripwires. */
  private Procedure byField(int note) {
    Procedure p = new Procedure();
    noteParts(p, note, Needed.FIELDS_CLASS, Needed.FIELDS_NAME);
    p.give(passOn(p, Needed.FIND_BY_FIELD));
    return p;
  }

  private Procedure byMember(int note) {
    Procedure p = new Procedure();
    Label other = p.label();
    p.jumpIfZero(p.argument(2), other);
    Word flags = partOf(p, Needed.GET_INT, Needed.MEMBERS_FLAGS);
    Word kind = p.and(flags, Tripwires.KIND_AND_FINAL);
    p.jumpIf(kind, Test.UNEQUAL, Word.of(Tripwires.SETS_STATIC_FINAL), other);
    noteParts(p, note, Needed.MEMBERS_CLASS, Needed.MEMBERS_NAME);
    p.mark(other);
    p.give(passOn(p, Needed.FIND_BY_MEMBER));
    return p;
  }

  /** The JDK asks so for many fields of objects, most of which lie before the first static. */
  private Procedure byName(int note) {
    Procedure p = new Procedure();
    Label other = p.label();
    Word offset = passOn(p, Needed.FIND_BY_NAME);
    p.jumpIf(offset, Test.BELOW, p.low(symbols.valueOf(p, Needed.FIRST_STATIC), 4), other);
    p.call(library.address(p, note), p.argument(0), p.argument(2), p.argument(3));
    p.mark(other);
    p.give(offset);
    return p;
  }

  private void noteParts(Procedure p, int note, Needed holder, Needed name) {
    p.call(
        library.address(p, note),
        p.argument(0),
        partOf(p, Needed.GET_REFERENCE, holder),
        partOf(p, Needed.GET_REFERENCE, name));
  }

  /** Reads a field of the native method's first argument. */
  private Word partOf(Procedure p, Needed getter, Needed offset) {
    Word at = p.low(symbols.valueOf(p, offset), 4);
    return p.call(symbols.addressOf(p, getter), p.argument(0), Word.ZERO, p.argument(2), at);
  }

  private Word passOn(Procedure p, Needed function) {
    return p.call(
        symbols.addressOf(p, function), p.argument(0), p.argument(1), p.argument(2), p.argument(3));
  }

  /** Takes JNI's environment, a class and a name. The class may still be unloaded. */
  private Procedure note() {
    Procedure p = new Procedure();
    Label full = p.label();
    Word environment = p.argument(0);
    Word head = library.load(p, notes);
    Label again = p.here();
    Word count = p.load(head, 0, 4);
    p.jumpIf(count, Test.NOT_BELOW, Word.of(EarlyQuestions.MOST), full);
    Word number = p.add(count, 1);
    p.jumpIf(p.exchange(head, 0, count, number), Test.UNEQUAL, count, again);
    Word row =
        p.add(head, p.shift(number, Integer.numberOfTrailingZeros(EarlyQuestions.ROW_BYTES)));
    Word functions = p.load(environment, 0);
    p.store(row, Long.BYTES, p.call(p.load(functions, NEW_GLOBAL), environment, p.argument(2)));
    p.store(row, 0, p.call(p.load(functions, NEW_WEAK), environment, p.argument(1)));
    p.fence();
    p.mark(full);
    p.give(Word.ZERO);
    return p;
  }
}
