package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/** Assembles reads of a library as it is loaded: its segments, and its table for unwinding. */
public final class LoadedObject {
  // A segment's types, and its flags.
  public static final int LOADED = 1;
  private static final int DYNAMIC = 2;
  private static final int UNWINDING = 0x6474E550;
  public static final int RUNS = 1;
  public static final int ONLY_CODE = 5;

  private static final int SEGMENT_BYTES = 56;

  /** The table's version and encodings, as all linkers write them. */
  private static final int USUAL_TABLE = 0x3B031B01;

  private final Procedure p;
  private final Word base;
  private final Word segments;
  private final Word count;

  /** Takes a {@code dl_phdr_info}. */
  public LoadedObject(Procedure p, Word info) {
    this(p, p.load(info, 0), p.load(info, 16), p.load(info, 24, 2));
  }

  private LoadedObject(Procedure p, Word base, Word segments, Word count) {
    this.p = p;
    this.base = base;
    this.segments = segments;
    this.count = count;
  }

  /** Takes the address of its ELF header. */
  static LoadedObject at(Procedure p, Word base) {
    return new LoadedObject(p, base, p.add(base, p.load(base, 0x20)), p.load(base, 0x38, 2));
  }

  /** A variable for {@link #stepBack}. */
  public Word behindSegments() {
    return p.add(segments, p.multiply(count, Word.of(SEGMENT_BYTES)));
  }

  public void stepBack(Word segment, Label wasFirst) {
    p.jumpIf(segment, Test.EQUAL, segments, wasFirst);
    p.set(segment, p.add(segment, -SEGMENT_BYTES));
  }

  public Word segment(int type, Label none) {
    Word segment = behindSegments();
    Label next = p.here();
    stepBack(segment, none);
    p.jumpIf(p.load(segment, 0, 4), Test.UNEQUAL, Word.of(type), next);
    return segment;
  }

  public Word flagsOf(Word segment) {
    return p.load(segment, 4, 4);
  }

  public Word startOf(Word segment) {
    return p.add(base, p.load(segment, 16));
  }

  public Word lengthOf(Word segment) {
    return p.load(segment, 40);
  }

  /** The address of the routine that the dynamic section has under a tag. */
  public Word routine(int tag, Label none) {
    Word row = p.add(startOf(segment(DYNAMIC, none)), -16);
    Label next = p.here();
    p.set(row, p.add(row, 16));
    p.jumpIfZero(p.load(row, 0), none);
    p.jumpIf(p.load(row, 0), Test.UNEQUAL, Word.of(tag), next);
    return p.add(base, p.load(row, 8));
  }

  /** Its rows are the distances from its own start to a function, and to that one's record. */
  public Word unwinding(Label none) {
    Word table = startOf(segment(UNWINDING, none));
    p.jumpIf(p.load(table, 0, 4), Test.UNEQUAL, Word.of(USUAL_TABLE), none);
    p.jumpIfZero(functionCount(p, table), none);
    return table;
  }

  public static Word functionCount(Procedure p, Word table) {
    return p.load(table, 8, 4);
  }

  public static Word functionAt(Procedure p, Word table, Word index) {
    return p.add(table, p.withSign(p.load(p.add(table, p.shift(index, 3)), 12, 4)));
  }

  /** Gives the start of the function that has an address, and sets a variable to its size. */
  public static Word functionAround(Procedure p, Word table, Word address, Word size, Label none) {
    Label found = p.label();
    Label below = p.label();
    Word low = p.variable(Word.ZERO);
    Word high = functionCount(p, table);
    Label halve = p.here();
    Word middle = p.shift(p.add(low, high), -1);
    Word start = functionAt(p, table, middle);
    p.jumpIf(middle, Test.EQUAL, low, found);
    p.jumpIf(address, Test.BELOW, start, below);
    p.set(low, middle);
    p.jump(halve);
    p.mark(below);
    p.set(high, middle);
    p.jump(halve);
    p.mark(found);
    Word record = p.add(table, p.withSign(p.load(p.add(table, p.shift(low, 3)), 16, 4)));
    p.set(size, p.load(record, 12, 4));
    p.jumpIf(p.subtract(address, start), Test.NOT_BELOW, size, none);
    return start;
  }
}
