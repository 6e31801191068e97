package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;
import fleetwarm.hotspot.vm.FieldMarks;

/**
 * The part of {@code heap.so} that marks each field whose id native code asks of JNI as {@link
 * FieldMarks#LOCATED}. Most libraries ask as they load, which can be before the {@link Tripwires}
 * are laid. From then on it also calls theirs, which discards the code that has folded the field.
 */
final class FieldIds {
  private final SharedObject library;
  private final JvmSymbols symbols;

  /** A function that takes a class and a field's offset, or 0. */
  private final int tripwire;

  FieldIds(SharedObject library, JvmSymbols symbols) {
    this.library = library;
    this.symbols = symbols;
    tripwire = library.variable(1);
  }

  /** Adds its procedures. Returns the place of the one that must run before any Java code. */
  int export() {
    Procedure ask = new Procedure();
    ask.give(library.address(ask, tripwire));
    library.add("fleetwarm_tripwire_of_ids", ask);
    int byName = library.addHidden(byName());
    int byIndex = library.addHidden(byIndex());

    Procedure p = new Procedure();
    Label done = p.label();
    symbols.redirect(p, Needed.ID_BY_NAME, Needed.FIELD_BY_NAME, byName, done);
    Label next = p.here();
    symbols.redirect(p, Needed.ID_BY_FIELD, Needed.FIELD_BY_INDEX, byIndex, done);
    p.jump(next);
    p.mark(done);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  /** The last argument is room for a record that starts with a {@code FieldInfo}. */
  private Procedure byName() {
    Procedure p = new Procedure();
    Label absent = p.label();
    Word holder =
        p.call(
            symbols.addressOf(p, Needed.FIELD_BY_NAME),
            p.argument(0),
            p.argument(1),
            p.argument(2),
            p.argument(3),
            p.argument(4));
    p.jumpIfZero(holder, absent);
    mark(p, holder, p.argument(4));
    p.mark(absent);
    p.give(holder);
    return p;
  }

  /** The first argument is room for the result. */
  private Procedure byIndex() {
    Procedure p = new Procedure();
    Word field =
        p.call(
            symbols.addressOf(p, Needed.FIELD_BY_INDEX),
            p.argument(0),
            p.argument(1),
            p.argument(2));
    mark(p, p.argument(1), field);
    p.give(field);
    return p;
  }

  /** The mark comes first, so a check that begins once the tripwire is set will see it. */
  private void mark(Procedure p, Word holder, Word field) {
    Label done = p.label();
    Word statuses =
        p.add(p.load(holder, Unpublished.CLASS_FIELD_STATUS), /* their count */ Integer.BYTES);
    p.setBitsOfByte(
        p.add(statuses, p.load(field, Unpublished.FIELD_INFO_INDEX, 4)), FieldMarks.LOCATED, true);
    Word function = library.load(p, tripwire);
    p.jumpIfZero(function, done);
    p.call(function, holder, p.load(field, Unpublished.FIELD_INFO_OFFSET, 4));
    p.mark(done);
  }
}
