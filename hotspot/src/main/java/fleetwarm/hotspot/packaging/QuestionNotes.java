package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.install.EarlyQuestions;
import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;
import java.util.List;

/**
 * The part of {@code heap.so} that notes each foldable field whose place anybody asks for, from the
 * JVM's start until the {@link Tripwires} are laid. To lay those before {@code main} would cost
 * each start over 10 ms. {@link EarlyQuestions} reads the notes.
 */
final class QuestionNotes {
  // The places of JNI's functions.
  private static final int NEW_GLOBAL = 21 * Long.BYTES;
  private static final int NEW_WEAK = 226 * Long.BYTES;

  /** A {@code JNINativeMethod} has a name, a descriptor and then its function. */
  private static final int NATIVE_BYTES = 3 * Long.BYTES;

  /** A procedure of ours for a function in a table of native methods. */
  private record StandIn(Needed table, Needed original, int place) {}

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
    int noteOfBoot = library.addHidden(ifOfBootLoader(note));
    List<StandIn> standIns =
        List.of(
            standIn(Needed.NATIVES_OF_UNSAFE, Needed.FIND_BY_NAME, byName(note)),
            byField(Needed.FIND_BY_FIELD, note),
            byField(Needed.FIND_IN_OBJECTS_BY_FIELD, noteOfBoot),
            byMember(
                Needed.FIND_BY_MEMBER, Tripwires.KIND_AND_FINAL, Tripwires.SETS_STATIC_FINAL, note),
            byMember(
                Needed.FIND_IN_OBJECTS_BY_MEMBER,
                Tripwires.KIND,
                Tripwires.SETS_FIELD,
                noteOfBoot));

    Procedure p = new Procedure();
    Label failed = p.label();
    List<Word> slots = standIns.stream().map(s -> slotOf(p, s.table, s.original, failed)).toList();
    Word rows = Word.of(EarlyQuestions.MOST + 1);
    Word memory = library.call(p, "calloc", rows, Word.of(EarlyQuestions.ROW_BYTES));
    p.jumpIfZero(memory, failed);
    library.store(p, notes, memory);
    for (int i = 0; i < slots.size(); i++) {
      p.store(slots.get(i), 0, library.address(p, standIns.get(i).place));
    }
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

  private StandIn standIn(Needed table, Needed original, Procedure procedure) {
    return new StandIn(table, original, library.addHidden(procedure));
  }

  /** The note comes first. If it is too late, the question meets the tripwires. */
  private StandIn byField(Needed original, int note) {
    Procedure p = new Procedure();
    noteParts(p, note, Needed.FIELDS_CLASS, Needed.FIELDS_NAME);
    p.give(passOn(p, original));
    return standIn(Needed.NATIVES_OF_UNSAFE, original, p);
  }

  /** It notes a member whose flags have the wanted bits under the mask. */
  private StandIn byMember(Needed original, int mask, int wanted, int note) {
    Procedure p = new Procedure();
    Label other = p.label();
    p.jumpIfZero(p.argument(2), other);
    Word flags = partOf(p, Needed.GET_INT, Needed.MEMBERS_FLAGS);
    p.jumpIf(p.and(flags, mask), Test.UNEQUAL, Word.of(wanted), other);
    noteParts(p, note, Needed.MEMBERS_CLASS, Needed.MEMBERS_NAME);
    p.mark(other);
    p.give(passOn(p, original));
    return standIn(Needed.NATIVES_OF_HANDLES, original, p);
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

  /** Code folds the fields of no other objects, and libraries ask for thousands of those. */
  private Procedure ifOfBootLoader(int note) {
    Procedure p = new Procedure();
    Label other = p.label();
    Word at = p.low(symbols.valueOf(p, Needed.CLASSES_LOADER), 4);
    Word get = symbols.addressOf(p, Needed.GET_REFERENCE);
    p.jumpUnlessZero(p.call(get, p.argument(0), Word.ZERO, p.argument(1), at), other);
    p.passTo(library.address(p, note));
    p.mark(other);
    p.give(Word.ZERO);
    return p;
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
