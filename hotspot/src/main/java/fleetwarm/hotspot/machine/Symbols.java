package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The symbol table in the file of {@link Libjvm}. It has 70,000 rows, too many for a cold
 * interpreter, so machine code searches it.
 */
public final class Symbols {
  /** A function or static of the JVM. */
  public record Symbol(String name, long address, long size) {}

  private static final int SECTIONS = 0x28;
  private static final int SECTION_COUNT = 0x3C;
  private static final int SECTION = 0x40;
  private static final int SYMBOL_TABLE = 2;
  private static final int ROW = 24;

  private static final int OPEN = 2;
  private static final int CLOSE = 3;
  private static final int SEEK = 8;
  private static final int MAP = 9;
  private static final int ADVISE = 28;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int FROM_END = 2;
  private static final int PRIVATE = 2;
  private static final int NOT_NEEDED = 4;

  private static final long FILE;
  private static final long LENGTH;
  private static final long FIRST;
  private static final long END;
  private static final long NAMES;
  private static final long SEARCH = search();

  static {
    long file = Native.syscall(OPEN, Libjvm.PATH, CLOSE_ON_EXEC, 0, 0, 0, 0);
    LENGTH = Native.syscall(SEEK, file, 0, FROM_END, 0, 0, 0);
    FILE = Native.syscall(MAP, 0, LENGTH, Native.READ, PRIVATE, file, 0);
    Native.syscall(CLOSE, file, 0, 0, 0, 0, 0);
    if (FILE < 0 || !Libjvm.buildIdOf(FILE).equals(Libjvm.buildId())) {
      throw new UnsupportedJvm("its libjvm.so cannot be read, or has been replaced");
    }
    long table = symbolSection();
    FIRST = FILE + Raw.word(table + 0x18);
    END = FIRST + Raw.word(table + 0x20);
    NAMES = FILE + Raw.word(section(Raw.i4(table + 0x28)) + 0x18);
  }

  private Symbols() {}

  public static Symbol find(String name) {
    Symbol symbol = findOptional(name);
    if (symbol == null) {
      throw new UnsupportedJvm("its libjvm.so has no symbol " + name);
    }
    return symbol;
  }

  public static @Nullable Symbol findOptional(String name) {
    long row = next(FIRST, name, name.length() + 1);
    return row == 0 ? null : symbolAt(row, name);
  }

  /** All whose names start with a prefix of eight letters or more. */
  public static List<Symbol> startingWith(String prefix) {
    List<Symbol> found = new ArrayList<>();
    for (long row = FIRST; (row = next(row, prefix, prefix.length())) != 0; row += ROW) {
      found.add(symbolAt(row, Raw.text(NAMES + Raw.i4(row))));
    }
    return found;
  }

  /** Gives back the 5 MB that searches have touched. Later ones still work. */
  public static void rest() {
    Native.syscall(ADVISE, FILE, LENGTH, NOT_NEEDED, 0, 0, 0);
  }

  private static Symbol symbolAt(long row, String name) {
    return new Symbol(name, Libjvm.BASE + Raw.word(row + 8), Raw.word(row + 16));
  }

  private static long next(long from, String name, int length) {
    long text = Raw.allocate(name);
    try {
      return Native.call(SEARCH, from, END, NAMES, text, length, 0);
    } finally {
      Raw.UNSAFE.freeMemory(text);
    }
  }

  private static long symbolSection() {
    for (int i = 0; i < Raw.u2(FILE + SECTION_COUNT); i++) {
      if (Raw.i4(section(i) + 4) == SYMBOL_TABLE) {
        return section(i);
      }
    }
    throw new UnsupportedJvm("its libjvm.so has been stripped of its symbol table");
  }

  private static long section(int index) {
    return FILE + Raw.word(FILE + SECTIONS) + (long) index * SECTION;
  }

  /** {@code (row, end, names, text, length)}: the next row whose name starts so, or 0. */
  private static long search() {
    Procedure p = new Procedure();
    Word row = p.argument(0);
    Word head = p.load(p.argument(3), 0);
    Label loop = p.here();
    Label other = p.label();
    Label none = p.label();
    p.jumpIf(row, Test.NOT_BELOW, p.argument(1), none);
    Word name = p.add(p.argument(2), p.load(row, 0, 4));
    p.jumpIf(p.load(name, 0), Test.UNEQUAL, head, other);
    Word order = p.call(Native.function("strncmp"), name, p.argument(3), p.argument(4));
    p.jumpUnlessZero(p.low(order, 4), other);
    p.give(row);
    p.mark(other);
    p.set(row, p.add(row, ROW));
    p.jump(loop);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }
}
