package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of {@code heap.so} that hears a library ask the C library for memory that can fault, or
 * for code that nobody has read. It puts its own procedures in place of those functions in the C
 * library's table of symbols. So they get the calls of each library that is loaded from then on,
 * and of whoever looks the functions up.
 */
final class MappingWatch {
  /** The numbers of {@code mmap}, {@code mprotect} and {@code shmat}. */
  private static final int[] SYSTEM_CALLS = {9, 10, 30};

  // Memory that is shared, a file's or of huge pages can fault.
  private static final int KIND_OF_MEMORY = 0x4002F;
  private static final int PRIVATE_ANONYMOUS = 0x22;

  // Of a Dl_info, and of the row of its symbol.
  private static final int INFO_BYTES = 32;
  private static final int INFO_START = 24;
  private static final int ROW_VALUE = 8;

  private static final int ONLY_IF_LOADED = 5;
  private static final Word ANY_LIBRARY = Word.ZERO;
  private static final Word GIVE_THE_ROW = Word.ONE;

  private static final List<String> FUNCTIONS =
      List.of("mmap", "mmap64", "mprotect", "syscall", "shmat", "dlopen", "dlmopen");

  /** The places of a function's name, of our procedure, and of the address that it goes on at. */
  private record StandIn(int name, int place, int original) {}

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int cLibrary;

  MappingWatch(SharedObject library, JvmSymbols symbols) {
    this.symbols = symbols;
    this.library = library;
    cLibrary = addText("libc.so.6");
  }

  /**
   * Takes the procedure that is to hear. Returns the place of the one that begins the watch, which
   * tells whether it could. That must run only once.
   */
  int export(int hear) {
    List<StandIn> all = new ArrayList<>();
    for (String function : FUNCTIONS) {
      all.add(standIn(function, hear));
    }
    int replace = library.addHidden(replace(addText("dladdr1")));
    Procedure p = new Procedure();
    Label failed = p.label();
    for (StandIn standIn : all) {
      Word found = library.call(p, "dlsym", ANY_LIBRARY, library.address(p, standIn.name));
      Label next = p.label();
      // It is another name of the last one.
      p.jumpIf(p.subtract(found, library.address(p, 0)), Test.BELOW, Word.of(replace), next);
      library.store(p, standIn.original, found);
      Word ours = library.address(p, standIn.place);
      p.jumpIfZero(p.call(library.address(p, replace), found, ours), failed);
      p.mark(next);
    }
    p.give(Word.ONE);
    p.mark(failed);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  private int addText(String text) {
    return library.addBytes((text + "\0").getBytes(US_ASCII));
  }

  private StandIn standIn(String function, int hear) {
    int name = addText(function);
    int original = library.variable(1);
    Procedure p = new Procedure();
    Label counts = p.label();
    Label harmless = p.label();
    switch (function) {
      case "mmap", "mmap64" -> {
        Word kind = p.and(p.argument(3), KIND_OF_MEMORY);
        p.jumpIf(kind, Test.UNEQUAL, Word.of(PRIVATE_ANONYMOUS), counts);
        p.jumpIfZero(p.and(p.argument(2), Native.EXECUTE), harmless);
      }
      case "mprotect" -> p.jumpIfZero(p.and(p.argument(2), Native.EXECUTE), harmless);
      case "syscall" -> {
        for (int number : SYSTEM_CALLS) {
          p.jumpIf(p.low(p.argument(0), 4), Test.EQUAL, Word.of(number), counts);
        }
        p.jump(harmless);
      }
      case "dlopen" -> {
        p.jumpIf(p.low(p.argument(1), 4), Test.EQUAL, Word.of(ONLY_IF_LOADED), harmless);
        p.jumpIfZero(p.argument(0), harmless);
        Word order = library.call(p, "strcmp", p.argument(0), library.address(p, cLibrary));
        p.jumpIfZero(p.low(order, 4), harmless);
        // A search from here could give a name to another library than the caller's would find.
        p.jumpIf(p.load(p.argument(0), 0, 1), Test.UNEQUAL, Word.of('/'), counts);
        Word loaded = library.call(p, "dlopen", p.argument(0), Word.of(ONLY_IF_LOADED));
        p.jumpIfZero(loaded, counts);
        library.call(p, "dlclose", loaded);
        p.jump(harmless);
      }
      default -> {}
    }
    p.mark(counts);
    p.call(library.address(p, hear));
    p.mark(harmless);
    p.passTo(library.load(p, original));
    return new StandIn(name, library.addHidden(p), original);
  }

  /** Takes a function and ours, and tells whether that is now replaced under each of its names. */
  private Procedure replace(int nameOfSearch) {
    Procedure p = new Procedure();
    Label failed = p.label();
    Label end = p.label();
    Word original = p.argument(0);
    Word isReplaced = p.variable(Word.ZERO);
    // Only glibc has it, and an import would keep this library from loading elsewhere.
    Word search = library.call(p, "dlsym", ANY_LIBRARY, library.address(p, nameOfSearch));
    p.jumpIfZero(search, failed);
    Word info = p.buffer(INFO_BYTES);
    Word row = p.buffer(Long.BYTES);
    Label next = p.here();
    p.jumpIfZero(p.low(p.call(search, original, info, row, GIVE_THE_ROW), 4), failed);
    p.jumpIf(p.load(info, INFO_START), Test.UNEQUAL, original, end);
    Word value = p.add(p.load(row, 0), ROW_VALUE);
    Word moved = p.add(p.load(value, 0), p.subtract(p.argument(1), original));
    symbols.overwrite(p, value, moved, Long.BYTES, failed);
    p.set(isReplaced, Word.ONE);
    p.jump(next);
    p.mark(end);
    p.give(isReplaced);
    p.mark(failed);
    p.give(Word.ZERO);
    return p;
  }
}
