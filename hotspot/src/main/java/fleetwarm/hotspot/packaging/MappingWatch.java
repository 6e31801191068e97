package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.claims.NoMappedFile;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.SymbolFile;
import java.util.List;

/**
 * The part of {@code heap.so} that tells {@link NoMappedFile} of each file that is mapped. It puts
 * its own procedures in place of {@code mmap} and {@code syscall} in the C library's table of
 * symbols. So they get the calls of each library that is loaded later, and of whoever looks the
 * functions up. The JVM and the C library itself are bound by then, and their files do not count.
 */
final class MappingWatch {
  private static final int NUMBER_OF_MMAP = 9;
  private static final int NUMBER_OF_FSTAT = 5;
  private static final int ANONYMOUS = 0x20;

  // Of a struct stat.
  private static final int STATUS_BYTES = 144;
  private static final int STATUS_MODE = 24;
  private static final int KIND_OF_FILE = 0xF000;

  // Of a Dl_info.
  private static final int INFO_BYTES = 32;
  private static final int INFO_PATH = 0;
  private static final int INFO_BASE = 8;
  private static final int INFO_NAME = 16;

  /**
   * How the names of the libraries start that give Java no address in their files. With these the
   * JVM reads an agent's jar, and the C library looks up users and hosts.
   */
  private static final List<String> KEEP_THEIR_FILES = List.of("/libzip.so\0", "/libnss_");

  private final SharedObject library;
  private final int words;
  private final int wasTried;

  MappingWatch(SharedObject library) {
    this.library = library;
    words = library.variable(2);
    wasTried = library.variable(1);
  }

  /** Adds its procedures. Returns the place of the one that must run before any Java code. */
  int export() {
    Procedure ask = new Procedure();
    ask.give(library.address(ask, words));
    library.add("fleetwarm_mappings", ask);
    int note = library.addHidden(note(KEEP_THEIR_FILES.stream().map(this::addText).toList()));
    int mmap = library.addHidden(mmap(note));
    int syscall = library.addHidden(syscall(note));

    Procedure p = new Procedure();
    Label done = p.label();
    p.jumpUnlessZero(library.load(p, wasTried), done);
    library.store(p, wasTried, Word.ONE);
    replace(p, "mmap", mmap, done);
    replace(p, "syscall", syscall, done);
    library.store(p, words + NoMappedFile.HOLDS, Word.ONE);
    p.mark(done);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  private int addText(String text) {
    return library.addBytes(text.getBytes(US_ASCII));
  }

  /**
   * Changes each row that has the function's address, and so its other names too. The rows lie
   * between the start of their library and their names.
   */
  private void replace(Procedure p, String function, int replacement, Label failed) {
    Label end = p.label();
    Word original = library.function(p, function);
    Word info = p.buffer(INFO_BYTES);
    p.jumpIfZero(p.low(library.call(p, "dladdr", original, info), 4), failed);
    Word base = p.load(info, INFO_BASE);
    Word wanted = p.subtract(original, base);
    Word isReplaced = p.variable(Word.ZERO);
    Word at = p.variable(base);
    Label next = p.here();
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIf(at, Test.NOT_BELOW, p.load(info, INFO_NAME), end);
    p.jumpIf(p.load(at, 0), Test.UNEQUAL, wanted, next);
    Word page = p.and(at, -Native.PAGE);
    Word writable = Word.of(Native.READ | Native.WRITE);
    p.jumpUnlessZero(p.low(library.call(p, "mprotect", page, Word.ONE, writable), 4), failed);
    p.store(at, 0, p.subtract(library.address(p, replacement), base));
    library.call(p, "mprotect", page, Word.ONE, Word.of(Native.READ));
    p.set(isReplaced, Word.ONE);
    p.jump(next);
    p.mark(end);
    p.jumpIfZero(isReplaced, failed);
  }

  private Procedure mmap(int note) {
    Procedure p = new Procedure();
    p.call(library.address(p, note), p.argument(3), p.argument(4), p.returnAddress());
    p.passTo(library.function(p, "mmap"));
    return p;
  }

  private Procedure syscall(int note) {
    Procedure p = new Procedure();
    Label other = p.label();
    p.jumpIf(p.low(p.argument(0), 4), Test.UNEQUAL, Word.of(NUMBER_OF_MMAP), other);
    p.call(library.address(p, note), p.argument(4), p.argument(5), p.returnAddress());
    p.mark(other);
    p.passTo(library.function(p, "syscall"));
    return p;
  }

  /** Takes a mapping's flags, its descriptor, and an address in the code that asks for it. */
  private Procedure note(List<Integer> exempt) {
    Procedure p = new Procedure();
    Label done = p.label();
    p.jumpUnlessZero(p.and(p.argument(0), ANONYMOUS | SymbolFile.OWN_MAPPING), done);
    jumpUnlessFile(p, p.argument(1), done);
    Label counts = p.label();
    p.jumpIfZero(library.load(p, words + NoMappedFile.HOLDS), counts);
    jumpIfExempt(p, p.argument(2), exempt, done);
    library.store(p, words + NoMappedFile.HOLDS, Word.ZERO);
    p.fence();
    p.mark(counts);
    Word hook = library.load(p, words + NoMappedFile.HOOK);
    p.jumpIfZero(hook, done);
    p.call(hook);
    p.mark(done);
    p.give(Word.ZERO);
    return p;
  }

  /** The rings of {@code io_uring} and of {@code perf} are of no kind, and cannot be cut short. */
  private void jumpUnlessFile(Procedure p, Word descriptor, Label target) {
    Word status = p.buffer(STATUS_BYTES);
    Word error = library.call(p, "syscall", Word.of(NUMBER_OF_FSTAT), descriptor, status);
    p.jumpUnlessZero(error, target);
    p.jumpIfZero(p.and(p.load(status, STATUS_MODE, 4), KIND_OF_FILE), target);
  }

  private void jumpIfExempt(Procedure p, Word caller, List<Integer> exempt, Label target) {
    Label other = p.label();
    Word info = p.buffer(INFO_BYTES);
    p.jumpIfZero(p.low(library.call(p, "dladdr", caller, info), 4), other);
    Word name = library.call(p, "strrchr", p.load(info, INFO_PATH), Word.of('/'));
    p.jumpIfZero(name, other);
    for (int i = 0; i < exempt.size(); i++) {
      Word start = library.address(p, exempt.get(i));
      Word length = Word.of(KEEP_THEIR_FILES.get(i).length());
      p.jumpIfZero(p.low(library.call(p, "strncmp", name, start, length), 4), target);
    }
    p.mark(other);
  }
}
