package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes procedures as an ELF library for x86-64. Its first pages are writable, and have the tables
 * and the variables. The code follows. It names no C library, so it loads beside any.
 */
final class SharedObject {
  // Where the parts start.
  private static final int DYNAMIC = 0x140;
  private static final int HASH = 0x200;
  private static final int SYMBOLS = 0x2E0;
  private static final int NAMES = 0x790;
  private static final int RELOCATIONS = 0x9E0;
  private static final int VARIABLES = 0xCE0;
  private static final int CODE = 2 * Native.PAGE;

  private static final int ROW = 24;
  private static final byte GLOBAL_FUNCTION = 0x12;
  private static final int SET_TO_ADDRESS = 6;

  private final ByteBuffer file = ByteBuffer.allocate(1 << 17).order(ByteOrder.LITTLE_ENDIAN);
  private final ByteBuffer symbols = part(SYMBOLS, NAMES).position(ROW);
  private final ByteBuffer names = part(NAMES, RELOCATIONS).position(1);
  private final ByteBuffer relocations = part(RELOCATIONS, VARIABLES);
  private final Map<String, Integer> imports = new HashMap<>();
  private int variablesEnd = VARIABLES;
  private int end = CODE;
  private int entry;

  /** Returns the place of so many zeroed words. */
  int variable(int words) {
    variablesEnd += words * Long.BYTES;
    if (variablesEnd > CODE) {
      throw new IllegalStateException("the variables do not fit their pages");
    }
    return variablesEnd - words * Long.BYTES;
  }

  /** The address of a place. This and what follows are for the procedure that is added next. */
  Word address(Procedure p, int place) {
    return p.add(p.start(), place - end);
  }

  Word load(Procedure p, int variable) {
    return p.load(address(p, variable), 0);
  }

  void store(Procedure p, int variable, Word value) {
    p.store(address(p, variable), 0, value);
  }

  /** Calls a function that the process already has. */
  Word call(Procedure p, String function, Word... values) {
    return p.call(function(p, function), values);
  }

  /** The address of such a function, as it was when the library was loaded. */
  Word function(Procedure p, String name) {
    return load(p, imports.computeIfAbsent(name, this::addImport));
  }

  private int addImport(String function) {
    int slot = variable(1);
    int symbol = addSymbol(function, 0);
    relocations.putLong(slot).putInt(SET_TO_ADDRESS).putInt(symbol).putLong(0);
    return slot;
  }

  /** Adds and exports a procedure, and returns its place. */
  int add(String name, Procedure procedure) {
    addSymbol(name, end);
    return addHidden(procedure);
  }

  /** The same for one that only the library calls. */
  int addHidden(Procedure procedure) {
    return addBytes(procedure.bytes());
  }

  /** The same for the one that runs if the file is run as a program. It can use no import. */
  void addProgram(Procedure procedure) {
    entry = addHidden(procedure);
  }

  /** The same for bytes that are only read. */
  int addBytes(byte[] bytes) {
    file.put(end, bytes);
    end += bytes.length;
    return end - bytes.length;
  }

  /** Returns the file's bytes. {@code dlopen} knows the loaded library by the given name. */
  byte[] finish(String name) {
    ByteBuffer header = part(0, DYNAMIC);
    header.put("\177ELF\2\1\1".getBytes(US_ASCII)).position(16);
    header.putShort((short) 3).putShort((short) 62).putInt(1); // A library for x86-64.
    header.putLong(entry).putLong(64).putLong(0).putInt(0); // No sections.
    header.putShort((short) 64).putShort((short) 56).putShort((short) 4).position(64);
    putSegment(header, /* type= */ 1, /* executable= */ false, 0, CODE);
    putSegment(header, /* type= */ 1, /* executable= */ true, CODE, end);
    putSegment(header, /* type= */ 2, /* executable= */ false, DYNAMIC, HASH);
    putSegment(header, /* type= */ 0x6474E551, /* executable= */ false, 0, 0); // PT_GNU_STACK

    ByteBuffer dynamic = part(DYNAMIC, HASH);
    dynamic.putLong(14).putLong(addName(name)); // DT_SONAME
    dynamic.putLong(4).putLong(HASH); // DT_HASH
    dynamic.putLong(5).putLong(NAMES).putLong(10).putLong(names.position()); // DT_STRTAB, DT_STRSZ
    dynamic.putLong(6).putLong(SYMBOLS).putLong(11).putLong(ROW); // DT_SYMTAB, DT_SYMENT
    dynamic.putLong(7).putLong(RELOCATIONS).putLong(9).putLong(ROW); // DT_RELA, DT_RELAENT
    dynamic.putLong(8).putLong(relocations.position()); // DT_RELASZ

    // One bucket, whose chain runs from the last symbol down to the first.
    int count = symbols.position() / ROW;
    ByteBuffer hash = part(HASH, SYMBOLS).putInt(1).putInt(count).putInt(count - 1).putInt(0);
    for (int symbol = 1; symbol < count; symbol++) {
      hash.putInt(symbol - 1);
    }
    return Arrays.copyOf(file.array(), end);
  }

  private static void putSegment(ByteBuffer out, int type, boolean executable, int from, int to) {
    out.putInt(type).putInt(executable ? 5 : 6).putLong(from).putLong(from).putLong(from);
    out.putLong(to - from).putLong(to - from).putLong(type == 1 ? Native.PAGE : Long.BYTES);
  }

  /** The place of one that another library has is 0. Returns its number. */
  private int addSymbol(String name, int place) {
    symbols
        .putInt(addName(name))
        .put(GLOBAL_FUNCTION)
        .put((byte) 0)
        .putShort((short) (place == 0 ? 0 : 1));
    return symbols.putLong(place).putLong(0).position() / ROW - 1;
  }

  private int addName(String name) {
    int at = names.position();
    names.put(name.getBytes(US_ASCII)).put((byte) 0);
    return at;
  }

  private ByteBuffer part(int from, int to) {
    return file.slice(from, to - from).order(ByteOrder.LITTLE_ENDIAN);
  }
}
