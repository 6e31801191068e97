package fleetwarm.hotspot.machine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * Writes the code that maps the file with libjvm.so's symbol table, for the agent and for {@code
 * heap.so}. That is the library itself, or else a file in one of the places where debuggers look,
 * with its build id and the checksum in its {@code .gnu_debuglink}. A file that is cut short, or
 * whose table contradicts its sections, has two variables in one place or leaves a function without
 * a name, counts as none.
 */
public abstract class SymbolFile {
  // What the procedure finds: the mapped file, the rows of its table, and their names.
  public static final int START = 0;
  public static final int LENGTH = 8;
  public static final int ROWS = 16;
  public static final int ROWS_END = 24;
  public static final int NAMES = 32;
  public static final int BYTES = 40;

  /** Here two digits of the build id name a folder, and the others the file. */
  static final String BY_BUILD_ID = "/usr/lib/debug/.build-id/";

  private static final int SECTION_SIZE = 0x20;
  private static final int ROW_BYTES = 24;
  private static final int NO_SECTION = 0xFFF1;
  private static final int PATH_BYTES = 4096;

  private static final int PRIVATE = 2;
  private static final int FILLED_WITH_ZEROS = 0x8022;
  private static final int IS_WRITTEN = 1;
  private static final int ALIGNMENT_BITS = 4;
  private static final int MOST_VARIABLE_BYTES = 64 << 20;
  private static final int NEVER_BLOCK_OR_INHERIT = 0x80800;
  private static final int NOTE_HEADER = 16;
  private static final int LONGEST_ID = 64;
  private static final int LAZY_BINDING = 1;
  private static final int LONGEST_SUMMED = 1 << 30;

  private final Procedure p = new Procedure();
  private final Word library = p.argument(0);
  private final Word found = p.argument(2);

  /** What the library says that its symbol file has. Until it does, this equals no checksum. */
  private final Word checksum = p.variable(Word.of(-1));

  /** Calls a function of the C library's. */
  protected abstract Word call(Procedure p, String function, Word... values);

  /** {@code (path, base, found)} of the library as it is loaded. Gives whether it has found one. */
  public final Procedure write() {
    Label next = p.label();
    Label last = p.label();
    Label none = p.label();
    Word path = p.variable(library);
    Word note = p.variable(Word.ZERO);
    Word tries = p.variable(Word.ZERO);
    Word other = p.buffer(PATH_BYTES);
    Label open = p.here();
    map(path, note, next);
    p.give(Word.ONE);

    p.mark(next);
    p.set(tries, p.add(tries, 1));
    p.jumpIf(tries, Test.UNEQUAL, Word.ONE, last);
    findBuildId(p.argument(1), note, none);
    Word stem = p.add(call(p, "strlen", path), -".so".length());
    call(p, "snprintf", other, Word.of(PATH_BYTES), text("%.*s.debuginfo"), stem, path);
    p.set(path, other);
    p.jump(open);

    p.mark(last);
    p.jumpIf(tries, Test.UNEQUAL, Word.of(2), none);
    spellByBuildId(other, note);
    p.jump(open);
    p.mark(none);
    p.give(Word.ZERO);
    return p;
  }

  /** Unless the note is 0, the file's first page must have it, and its checksum must fit. */
  private void map(Word path, Word note, Label failed) {
    Label unmap = p.label();
    Label fits = p.label();
    Label done = p.label();
    Word open = call(p, "open", path, Word.of(NEVER_BLOCK_OR_INHERIT));
    Word length = call(p, "lseek", open, Word.ZERO, Word.of(2)); // From the end.
    Word access = Word.of(Native.READ);
    Word file = p.syscall(Native.MAP, Word.ZERO, length, access, Word.of(PRIVATE), open, Word.ZERO);
    call(p, "close", open);
    p.jumpIf(file, Test.NOT_BELOW, Word.of(-Native.PAGE), failed);
    p.jumpIf(length, Test.BELOW, Word.of(Native.PAGE), unmap);
    p.jumpIfZero(note, fits);
    Word noteBytes = p.add(p.load(note, 4, 4), NOTE_HEADER);
    p.jumpIfZero(call(p, "memmem", file, Word.of(Native.PAGE), note, noteBytes), unmap);
    p.jumpIf(checksumOf(file, length, unmap), Test.UNEQUAL, checksum, unmap);
    p.mark(fits);

    // Linkers and objcopy put the list of sections behind all of them.
    Word sections = p.add(file, p.load(file, 0x28)); // e_shoff
    Word section = p.add(sections, p.shift(p.load(file, 0x3C, 2), 6)); // e_shnum, of 64 bytes each
    p.jumpIf(length, Test.BELOW, p.subtract(sections, file), unmap);
    p.jumpIf(length, Test.BELOW, p.subtract(section, file), unmap);
    Label next = p.here();
    p.jumpIf(section, Test.EQUAL, sections, unmap);
    p.set(section, p.add(section, -64));
    noteChecksum(section, sections, file, length, unmap);
    p.jumpIf(p.load(section, 4, 4), Test.UNEQUAL, Word.of(2), next); // SHT_SYMTAB
    Word ofNames = p.add(sections, p.shift(p.load(section, 0x28, 4), 6)); // sh_link
    p.jumpIf(p.load(section, 0x28, 4), Test.NOT_BELOW, p.load(file, 0x3C, 2), unmap);
    Word rows = contentOf(section, file, length, unmap);
    p.store(found, START, file);
    p.store(found, LENGTH, length);
    p.store(found, ROWS, rows);
    p.store(found, ROWS_END, p.add(rows, p.load(section, SECTION_SIZE)));
    p.store(found, NAMES, contentOf(ofNames, file, length, unmap));
    checkRows(p.load(ofNames, SECTION_SIZE), sections, p.load(file, 0x3C, 2), unmap);
    checkVariables(sections, p.load(file, 0x3C, 2), unmap);
    // Any other file has a checksum, or has taken the library's place and is refused for that.
    p.jumpUnlessZero(p.low(call(p, "memcmp", file, p.argument(1), Word.of(Native.PAGE)), 4), done);
    checkFunctions(unmap);
    p.jump(done);
    p.mark(unmap);
    call(p, "munmap", file, length);
    p.jump(failed);
    p.mark(done);
  }

  /** The section {@code .gnu_debuglink} is a file's name and then that file's CRC-32. */
  private void noteChecksum(Word section, Word sections, Word file, Word length, Label damaged) {
    Label other = p.label();
    Word index = p.load(file, 0x3E, 2); // e_shstrndx
    p.jumpIf(index, Test.NOT_BELOW, p.load(file, 0x3C, 2), damaged);
    Word ofNames = p.add(sections, p.shift(index, 6));
    p.jumpIf(p.load(section, 0, 4), Test.NOT_BELOW, p.load(ofNames, SECTION_SIZE), damaged);
    Word name = p.add(contentOf(ofNames, file, length, damaged), p.load(section, 0, 4));
    p.jumpUnlessZero(p.low(call(p, "strcmp", name, text(".gnu_debuglink")), 4), other);
    p.jumpIf(p.load(section, 4, 4), Test.UNEQUAL, Word.ONE, other); // SHT_PROGBITS
    Word end = p.add(contentOf(section, file, length, damaged), p.load(section, SECTION_SIZE));
    p.set(checksum, p.load(end, -4, 4));
    p.mark(other);
  }

  /** With the JDK's {@code libzip.so}, which lies a folder above the JVM's library. */
  private Word checksumOf(Word file, Word length, Label failed) {
    Label done = p.label();
    Word zip = p.buffer(PATH_BYTES);
    Word stem = p.add(call(p, "strlen", library), -"libjvm.so".length());
    call(p, "snprintf", zip, Word.of(PATH_BYTES), text("%.*s../libzip.so"), stem, library);
    Word opened = call(p, "dlopen", zip, Word.of(LAZY_BINDING));
    p.jumpIfZero(opened, failed);
    Word crc32 = call(p, "dlsym", opened, text("ZIP_CRC32"));
    p.jumpIfZero(crc32, failed);
    Word sum = p.variable(Word.ZERO);
    Word at = p.variable(Word.ZERO);
    Label next = p.here();
    p.jumpIf(at, Test.EQUAL, length, done);
    Word bytes = p.lesser(p.subtract(length, at), Word.of(LONGEST_SUMMED));
    p.set(sum, p.low(p.call(crc32, sum, p.add(file, at), bytes), 4));
    p.set(at, p.add(at, bytes));
    p.jump(next);
    p.mark(done);
    return sum;
  }

  private Word contentOf(Word section, Word file, Word length, Label outside) {
    Word offset = p.load(section, 0x18); // sh_offset
    p.jumpIf(length, Test.BELOW, offset, outside);
    p.jumpIf(p.subtract(length, offset), Test.BELOW, p.load(section, SECTION_SIZE), outside);
    return p.add(file, offset);
  }

  /** Each name must end within the names, and each function or variable lie in its section. */
  private void checkRows(Word nameBytes, Word sections, Word sectionCount, Label damaged) {
    Label done = p.label();
    p.jumpIfZero(nameBytes, damaged);
    p.jumpUnlessZero(p.load(p.add(p.load(found, NAMES), nameBytes), -1, 1), damaged);
    Word row = p.add(p.load(found, ROWS), -ROW_BYTES);
    Word end = p.load(found, ROWS_END);
    Label next = p.here();
    p.set(row, p.add(row, ROW_BYTES));
    p.jumpIf(row, Test.EQUAL, end, done);
    p.jumpIf(p.subtract(end, row), Test.BELOW, Word.of(ROW_BYTES), damaged);
    p.jumpIf(p.load(row, 0, 4), Test.NOT_BELOW, nameBytes, damaged); // st_name
    p.jumpIfZero(p.load(row, 16), next); // st_size
    Word kind = p.and(p.load(row, 4, 1), 0xF);
    p.jumpIf(p.add(kind, -1), Test.NOT_BELOW, Word.of(2), next); // STT_OBJECT and STT_FUNC
    Word index = p.load(row, 6, 2); // st_shndx
    p.jumpIfZero(index, next);
    p.jumpIf(index, Test.EQUAL, Word.of(NO_SECTION), next);
    p.jumpIf(index, Test.NOT_BELOW, sectionCount, damaged);
    Word section = p.add(sections, p.shift(index, 6));
    Word offset = p.subtract(p.load(row, 8), p.load(section, 0x10)); // st_value and sh_addr
    p.jumpIf(offset, Test.BELOW, p.load(section, SECTION_SIZE), next);
    p.jump(damaged);
    p.mark(done);
  }

  /**
   * The library's own table has no checksum. But its variables fill 97% of their sections, so one
   * whose address has changed lies on another.
   */
  private void checkVariables(Word sections, Word sectionCount, Label damaged) {
    Label measured = p.label();
    Label done = p.label();
    Word low = p.variable(Word.of(-1));
    Word high = p.variable(Word.ZERO);
    Word section = p.add(sections, p.shift(sectionCount, 6));
    Label nextSection = p.here();
    p.jumpIf(section, Test.EQUAL, sections, measured);
    p.set(section, p.add(section, -64));
    p.jumpIfZero(p.and(p.load(section, 8), IS_WRITTEN), nextSection);
    p.set(low, p.lesser(low, p.load(section, 0x10)));
    Word sectionEnd = p.add(p.load(section, 0x10), p.load(section, SECTION_SIZE));
    p.jumpIf(sectionEnd, Test.BELOW, high, nextSection);
    p.set(high, sectionEnd);
    p.jump(nextSection);

    p.mark(measured);
    Word span = p.subtract(high, low);
    p.jumpIf(span, Test.NOT_BELOW, Word.of(MOST_VARIABLE_BYTES), damaged);
    Word taken = zeros(span, damaged);
    Word row = p.add(p.load(found, ROWS), -ROW_BYTES);
    Word end = p.load(found, ROWS_END);
    Label next = p.here();
    p.set(row, p.add(row, ROW_BYTES));
    p.jumpIf(row, Test.EQUAL, end, done);
    p.jumpIf(p.and(p.load(row, 4, 1), 0xF), Test.UNEQUAL, Word.ONE, next); // STT_OBJECT
    Word offset = p.subtract(p.load(row, 8), low);
    p.jumpIf(offset, Test.NOT_BELOW, span, next);
    Word size = p.lesser(p.load(row, 16), p.subtract(span, offset));
    p.jumpUnlessZero(call(p, "memchr", p.add(taken, offset), Word.ONE, size), done);
    call(p, "memset", p.add(taken, offset), Word.ONE, size);
    p.jump(next);
    p.mark(done);
    call(p, "munmap", taken, span);
    p.jumpIf(row, Test.UNEQUAL, end, damaged);
  }

  /**
   * A row that has moved onto another function leaves its own without a name. The linker's stubs
   * have none either, but lie before or behind all functions.
   */
  private void checkFunctions(Label damaged) {
    Label marked = p.label();
    Label done = p.label();
    Word base = p.argument(1);
    Word table = LoadedObject.at(p, base).unwinding(damaged);
    Word end = LoadedObject.functionCount(p, table);
    Word span = p.add(p.subtract(LoadedObject.functionAt(p, table, p.add(end, -1)), base), 1);
    Word bytes = p.add(p.shift(span, -ALIGNMENT_BITS), 1);
    Word isNamed = zeros(bytes, damaged);
    Word low = p.variable(span);
    Word high = p.variable(Word.ZERO);
    Word row = p.add(p.load(found, ROWS), -ROW_BYTES);
    Word lastRow = p.load(found, ROWS_END);
    Label nextRow = p.here();
    p.set(row, p.add(row, ROW_BYTES));
    p.jumpIf(row, Test.EQUAL, lastRow, marked);
    Word place = p.load(row, 8);
    p.jumpIf(place, Test.NOT_BELOW, span, nextRow);
    p.store(p.add(isNamed, p.shift(place, -ALIGNMENT_BITS)), 0, Word.ONE, 1);
    p.jumpIf(p.and(p.load(row, 4, 1), 0xF), Test.UNEQUAL, Word.of(2), nextRow); // STT_FUNC
    p.jumpIfZero(p.load(row, 16), nextRow);
    p.set(low, p.lesser(low, place));
    p.jumpIf(place, Test.BELOW, high, nextRow);
    p.set(high, place);
    p.jump(nextRow);

    p.mark(marked);
    Word entry = p.variable(Word.of(-1));
    Label next = p.here();
    p.set(entry, p.add(entry, 1));
    p.jumpIf(entry, Test.EQUAL, end, done);
    Word start = p.subtract(LoadedObject.functionAt(p, table, entry), base);
    p.jumpIf(start, Test.BELOW, low, next);
    p.jumpIf(high, Test.BELOW, start, next);
    p.jumpUnlessZero(p.load(p.add(isNamed, p.shift(start, -ALIGNMENT_BITS)), 0, 1), next);
    p.mark(done);
    call(p, "munmap", isNamed, bytes);
    p.jumpIf(entry, Test.UNEQUAL, end, damaged);
  }

  /** A large block from malloc would change how the C library serves the service's. */
  private Word zeros(Word bytes, Label failed) {
    Word access = Word.of(Native.READ | Native.WRITE);
    Word flags = Word.of(FILLED_WITH_ZEROS);
    Word block = call(p, "mmap", Word.ZERO, bytes, access, flags, Word.of(-1), Word.ZERO);
    p.jumpIf(block, Test.EQUAL, Word.of(-1), failed);
    return block;
  }

  /**
   * {@code (base, row)} of the loaded library. Gives 0 for a function's row unless the library's
   * sorted table for unwinding has one of that size at that address.
   */
  public static Procedure isSound() {
    Procedure p = new Procedure();
    Label yes = p.label();
    Label no = p.label();
    Word base = p.argument(0);
    Word row = p.argument(1);
    p.jumpIf(p.and(p.load(row, 4, 1), 0xF), Test.UNEQUAL, Word.of(2), yes); // STT_FUNC
    Word table = LoadedObject.at(p, base).unwinding(no);
    Word wanted = p.add(base, p.load(row, 8));
    Word size = p.variable(Word.ZERO);
    p.jumpIf(LoadedObject.functionAround(p, table, wanted, size, no), Test.UNEQUAL, wanted, no);
    p.jumpIf(size, Test.UNEQUAL, p.load(row, 16), no);
    p.mark(yes);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p;
  }

  /** A note is the sizes of its name and its content, its type, and those two. */
  private void findBuildId(Word base, Word note, Label none) {
    Label done = p.label();
    LoadedObject object = LoadedObject.at(p, base);
    Word segment = object.behindSegments();
    Label nextSegment = p.here();
    object.stepBack(segment, none);
    p.jumpIf(p.load(segment, 0, 4), Test.UNEQUAL, Word.of(Libjvm.NOTE), nextSegment);
    p.set(note, object.startOf(segment));
    Word end = p.add(note, object.lengthOf(segment));
    Label nextNote = p.here();
    p.jumpIf(note, Test.NOT_BELOW, end, nextSegment);
    p.jumpIf(p.load(note, 8, 4), Test.EQUAL, Word.of(Libjvm.BUILD_ID), done);
    Word content = p.and(p.add(p.add(note, p.load(note, 0, 4)), 12 + 3), ~3);
    p.set(note, p.and(p.add(p.add(content, p.load(note, 4, 4)), 3), ~3));
    p.jump(nextNote);
    p.mark(done);
    p.jumpIf(p.add(p.load(note, 4, 4), -1), Test.NOT_BELOW, Word.of(LONGEST_ID), none);
  }

  private void spellByBuildId(Word path, Word note) {
    Label done = p.label();
    Word at = p.add(note, NOTE_HEADER);
    Word end = p.add(at, p.load(note, 4, 4));
    Word to = p.variable(path);
    Word format = text(BY_BUILD_ID + "%02x/");
    Label loop = p.here();
    Word room = p.subtract(p.add(path, PATH_BYTES), to);
    p.jumpIf(at, Test.EQUAL, end, done);
    p.set(to, p.add(to, p.low(call(p, "snprintf", to, room, format, p.load(at, 0, 1)), 4)));
    p.set(format, text("%02x"));
    p.set(at, p.add(at, 1));
    p.jump(loop);
    p.mark(done);
    call(p, "snprintf", to, room, text(".debug"));
  }

  /** A string in C's form, in the frame. */
  private Word text(String text) {
    byte[] bytes = text.concat("\0\0\0\0\0\0\0\0").getBytes(US_ASCII);
    Word buffer = p.buffer(bytes.length);
    for (int at = 0; at <= text.length(); at += Long.BYTES) {
      p.store(buffer, at, Word.of(Raw.UNSAFE.getLong(bytes, Raw.BYTES + at)));
    }
    return buffer;
  }
}
