package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The symbol table of {@link Libjvm}, in its {@link SymbolFile}. It has 70,000 rows, too many for a
 * cold interpreter, so machine code chains them by their first eight letters, and searches a chain.
 */
public final class Symbols {
  /** A function or static of the JVM. */
  public record Symbol(String name, long address, long size) {}

  private static final int FUNCTION = 2;
  private static final int ROW = 24;
  private static final String[] TWINS = {"C1E", "C2E", "D1E", "D2E"};

  private static final int UNMAP = 11;
  private static final int REMAP = 25;
  private static final int TO_GIVEN_PLACE = 3;
  private static final int ADVISE = 28;
  private static final int NOT_NEEDED = 4;

  private static final long TABLE;
  private static final long LENGTH;
  private static final long FIRST;
  private static final long END;
  private static final long NAMES;
  private static final long SEARCH = search();
  private static final long IS_SOUND = SymbolFile.isSound().finish();

  /** For each hash the number of a row, and then for each row that of the next in its chain. */
  private static final long CHAINS;

  private static final int HASH_BITS = 14;
  private static final int LINKS = Integer.BYTES << HASH_BITS;

  static {
    long found = Raw.allocate(SymbolFile.BYTES);
    if (Native.call(new InThisProcess().write().finish(), Libjvm.PATH, Libjvm.BASE, found) == 0) {
      throw whyThereAreNone();
    }
    long file = Raw.word(found + SymbolFile.START);
    if (!Libjvm.buildIdOf(file).equals(Libjvm.buildId())) {
      throw new UnsupportedJvm("its libjvm.so has been replaced", "Start the JVM again");
    }
    long rows = Raw.word(found + SymbolFile.ROWS);
    long names = Raw.word(found + SymbolFile.NAMES);
    long start = Math.min(rows, names) & -Native.PAGE;
    LENGTH = file + Raw.word(found + SymbolFile.LENGTH) - start;
    TABLE = moveAboveLibrary(start, LENGTH);
    Native.syscall(UNMAP, file, start - file, 0, 0, 0, 0);
    FIRST = rows - start + TABLE;
    END = Raw.word(found + SymbolFile.ROWS_END) - start + TABLE;
    NAMES = names - start + TABLE;
    Raw.UNSAFE.freeMemory(found);
    CHAINS = Raw.allocate(LINKS + (END - FIRST) / ROW * Integer.BYTES);
    Native.call(chain(), FIRST, END, NAMES, CHAINS, 0, 0);
  }

  private Symbols() {}

  /** The name must have eight letters or more. A star at its end stands for any parameters. */
  public static Symbol find(String name) {
    Symbol symbol = findOptional(name);
    if (symbol == null) {
      throw new UnsupportedJvm("its libjvm.so has no symbol " + name);
    }
    return symbol;
  }

  public static @Nullable Symbol findOptional(String name) {
    if (name.endsWith("*")) {
      return soleStartingWith(name.substring(0, name.length() - 1));
    }
    long row = next(0, name, name.length() + 1);
    return row == 0 ? null : symbolAt(row, name);
  }

  private static @Nullable Symbol soleStartingWith(String prefix) {
    List<Symbol> whole = new ArrayList<>();
    for (Symbol symbol : startingWith(prefix)) {
      if (symbol.name().indexOf('.') < 0) {
        whole.add(symbol);
      }
    }
    return whole.size() == 1 ? whole.get(0) : null;
  }

  /** All whose names start with a prefix of eight letters or more. */
  public static List<Symbol> startingWith(String prefix) {
    List<Symbol> found = new ArrayList<>();
    for (long row = 0; (row = next(row, prefix, prefix.length())) != 0; ) {
      found.add(symbolAt(row, Raw.text(NAMES + Raw.i4(row))));
    }
    return found;
  }

  /** All of them. This takes long, and is for checks of a JDK. */
  public static List<Symbol> functions() {
    List<Symbol> found = new ArrayList<>();
    for (long row = FIRST; row < END; row += ROW) {
      if ((Raw.u1(row + 4) & 0xF) == FUNCTION) {
        found.add(uncheckedAt(row, Raw.text(NAMES + Raw.i4(row))));
      }
    }
    return found;
  }

  /** Gives back the 5 MB that searches have touched. Later ones still work. */
  public static void rest() {
    Native.syscall(ADVISE, TABLE, LENGTH, NOT_NEEDED, 0, 0, 0);
  }

  /** {@code jhsdb} takes the lowest mapping of a library's file for that library's start. */
  private static long moveAboveLibrary(long start, long length) {
    for (long distance = Detours.STEP; distance < Detours.REACH; distance += Detours.STEP) {
      long place = (Libjvm.END + distance) & -Native.PAGE;
      if (Native.mapIfFree(place, length, 0)) {
        long moved = Native.syscall(REMAP, start, length, length, TO_GIVEN_PLACE, place, 0);
        return moved == place ? place : start;
      }
    }
    return start;
  }

  private static Symbol symbolAt(long row, String name) {
    if (Native.call(IS_SOUND, Libjvm.BASE, row, 0) == 0 || !agreesWithTwins(row, name)) {
      throw new UnsupportedJvm(
          "its libjvm.so has a damaged symbol table, at ".concat(name), "Install this JDK again");
    }
    return uncheckedAt(row, name);
  }

  /** A constructor or destructor has two names, so it keeps one if the other's row has moved. */
  private static boolean agreesWithTwins(long row, String name) {
    for (int i = 0; i < TWINS.length; i++) {
      if (name.contains(TWINS[i])) {
        String twin = name.replace(TWINS[i], TWINS[i ^ 1]);
        long other = next(0, twin, twin.length() + 1);
        return other == 0 || Raw.word(other + 8) == Raw.word(row + 8);
      }
    }
    return true;
  }

  private static Symbol uncheckedAt(long row, String name) {
    return new Symbol(name, Libjvm.BASE + Raw.word(row + 8), Raw.word(row + 16));
  }

  /** The row after this one, or the first, whose name starts with so many bytes of a text. */
  private static long next(long after, String name, int length) {
    long text = Raw.allocate(name);
    try {
      long link =
          after != 0
              ? CHAINS + LINKS + (after - FIRST) / ROW * Integer.BYTES
              : CHAINS + Integer.BYTES * hashOf(Raw.word(text));
      return Native.call(SEARCH, Raw.i4(link), FIRST, NAMES, text, length, CHAINS + LINKS);
    } finally {
      Raw.UNSAFE.freeMemory(text);
    }
  }

  private static long hashOf(long head) {
    long folded = head + (head >>> 29);
    return (folded + (folded >>> 17)) & ((1 << HASH_BITS) - 1);
  }

  private static UnsupportedJvm whyThereAreNone() {
    String id = Libjvm.buildId();
    return new UnsupportedJvm(
        "its libjvm.so cannot be read, has a damaged symbol table, or has been stripped and has no symbol file with its build id and the checksum in its .gnu_debuglink",
        "Install this JDK's debug symbols, as libjvm.debuginfo beside it or as "
            + (SymbolFile.BY_BUILD_ID + id.substring(0, 2) + "/" + id.substring(2) + ".debug")
            + ". A library without a build id must keep its own");
  }

  private static final class InThisProcess extends SymbolFile {
    @Override
    protected Word call(Procedure p, String function, Word... values) {
      return p.call(Native.function(function), values);
    }
  }

  /** {@code (first, end, names, chains)}. The first row is empty, so its number ends a chain. */
  private static long chain() {
    Procedure p = new Procedure();
    Word row = p.argument(0);
    Word number = p.variable(Word.ZERO);
    Label done = p.label();
    Label loop = p.here();
    p.set(row, p.add(row, ROW));
    p.set(number, p.add(number, 1));
    p.jumpIf(row, Test.NOT_BELOW, p.argument(1), done);
    Word head = p.load(p.add(p.argument(2), p.load(row, 0, 4)), 0);
    Word folded = p.add(head, p.shift(head, -29));
    Word hash = p.and(p.add(folded, p.shift(folded, -17)), (1 << HASH_BITS) - 1);
    Word first = p.add(p.argument(3), p.shift(hash, 2));
    p.store(p.add(p.argument(3), p.shift(number, 2)), LINKS, p.load(first, 0, 4), 4);
    p.store(first, 0, number, 4);
    p.jump(loop);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /**
   * {@code (number, first, names, text, length, links)}: the row in a chain that starts so, or 0.
   */
  private static long search() {
    Procedure p = new Procedure();
    Word number = p.argument(0);
    Label other = p.label();
    Label none = p.label();
    Label loop = p.here();
    p.jumpIfZero(number, none);
    Word row = p.add(p.argument(1), p.add(p.shift(number, 4), p.shift(number, 3)));
    Word name = p.add(p.argument(2), p.load(row, 0, 4));
    Word order = p.call(Native.function("strncmp"), name, p.argument(3), p.argument(4));
    p.jumpUnlessZero(p.low(order, 4), other);
    p.give(row);
    p.mark(other);
    p.set(number, p.load(p.add(p.argument(5), p.shift(number, 2)), 0, 4));
    p.jump(loop);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }
}
