package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.claims.NoMappedFile;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Segments;
import fleetwarm.hotspot.machine.SymbolFile;
import java.util.List;

/**
 * The part of {@code heap.so} that tells {@link NoMappedFile} of each file that is mapped. It puts
 * its own procedures in place of {@code mmap} and {@code syscall} in the tables of symbols of the C
 * library, and of a preloaded library that wraps them. So they get the calls of each library that
 * is loaded later, and of whoever looks the functions up. The JVM and the C library itself are
 * bound by then, and their files do not count.
 */
final class MappingWatch {
  private static final int NUMBER_OF_MMAP = 9;
  private static final int NUMBER_OF_FSTAT = 5;
  private static final int ANONYMOUS = 0x20;

  // Of a struct stat.
  private static final int STATUS_BYTES = 144;
  private static final int STATUS_MODE = 24;
  private static final int KIND_OF_FILE = 0xF000;

  // Of a Dl_info, and of the row of its symbol.
  private static final int INFO_BYTES = 32;
  private static final int INFO_START = 24;
  private static final int ROW_VALUE = 8;

  /** Of a {@code dl_phdr_info}. */
  private static final int OBJECT_PATH = 8;

  private static final Word ONLY_IF_LOADED = Word.of(5);
  private static final Word ANY_LIBRARY = Word.ZERO;
  private static final Word GIVE_THE_ROW = Word.ONE;

  /**
   * How the names of the libraries start that give Java no address in their files. With these the
   * JVM reads an agent's jar, and the C library looks up users and hosts.
   */
  private static final List<String> KEEP_THEIR_FILES = List.of("/libzip.so\0", "/libnss_");

  private static final List<String> FUNCTIONS = List.of("mmap", "mmap64", "syscall");

  /** The places of a function's name, of our procedure, and of the address that it goes on at. */
  private record StandIn(int name, int place, int original) {}

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int words;

  /** The JVM's process, or 0 before the watch begins. */
  private final int process;

  MappingWatch(SharedObject library, JvmSymbols symbols) {
    this.symbols = symbols;
    this.library = library;
    words = library.variable(2);
    process = library.variable(1);
  }

  /** Adds its procedures. Returns the place of the one that must run before any Java code. */
  int export() {
    Procedure ask = new Procedure();
    ask.give(library.address(ask, words));
    library.add("fleetwarm_mappings", ask);
    List<Integer> exempt = KEEP_THEIR_FILES.stream().map(this::addText).toList();
    int note = library.addHidden(note(library.addHidden(isInExemptLibrary(exempt))));
    int nameOfLibc = addText("libc.so.6\0");
    List<StandIn> forLibc = standIns(note);
    List<StandIn> forWrappers = standIns(note);
    int replace = library.addHidden(replace(addText("dladdr1\0")));

    Procedure p = new Procedure();
    Label done = p.label();
    p.jumpUnlessZero(library.load(p, process), done);
    library.store(p, process, p.low(library.call(p, "getpid"), 4));
    Word libc = library.call(p, "dlopen", library.address(p, nameOfLibc), ONLY_IF_LOADED);
    p.jumpIfZero(libc, done);
    replaceAll(p, replace, libc, forLibc, done);
    replaceAll(p, replace, ANY_LIBRARY, forWrappers, done);
    library.store(p, words + NoMappedFile.HOLDS, Word.ONE);
    p.mark(done);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  private int addText(String text) {
    return library.addBytes(text.getBytes(US_ASCII));
  }

  private List<StandIn> standIns(int note) {
    return FUNCTIONS.stream().map(function -> standIn(function, note)).toList();
  }

  private StandIn standIn(String function, int note) {
    int name = addText(function + "\0");
    int original = library.variable(1);
    Procedure p = new Procedure();
    Label other = p.label();
    int flags = 3;
    if (function.equals("syscall")) {
      p.jumpIf(p.low(p.argument(0), 4), Test.UNEQUAL, Word.of(NUMBER_OF_MMAP), other);
      flags++;
    }
    p.call(library.address(p, note), p.argument(flags), p.argument(flags + 1), p.returnAddress());
    p.mark(other);
    p.passTo(library.load(p, original));
    return new StandIn(name, library.addHidden(p), original);
  }

  private void replaceAll(Procedure p, int replace, Word scope, List<StandIn> all, Label failed) {
    for (StandIn standIn : all) {
      Word found = library.call(p, "dlsym", scope, library.address(p, standIn.name));
      library.store(p, standIn.original, found);
      Word ours = library.address(p, standIn.place);
      p.jumpIfZero(p.call(library.address(p, replace), found, ours), failed);
    }
  }

  /** Takes a function and ours, and tells whether that is now replaced under each of its names. */
  private Procedure replace(int nameOfSearch) {
    Procedure p = new Procedure();
    Label failed = p.label();
    Label end = p.label();
    Word original = p.argument(0);
    Word isReplaced = p.variable(Word.ONE);
    // Our stand-ins lie before this procedure.
    Word base = library.address(p, 0);
    p.jumpIf(p.subtract(original, base), Test.BELOW, p.subtract(p.start(), base), end);
    p.set(isReplaced, Word.ZERO);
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

  /** Takes a mapping's flags, its descriptor, and an address in the code that asks for it. */
  private Procedure note(int isInExemptLibrary) {
    Procedure p = new Procedure();
    Label done = p.label();
    p.jumpUnlessZero(p.and(p.argument(0), ANONYMOUS | SymbolFile.OWN_MAPPING), done);
    jumpUnlessFile(p, p.argument(1), done);
    // A forked child runs no Java code, and would wait for threads that it does not have.
    p.jumpIf(p.low(library.call(p, "getpid"), 4), Test.UNEQUAL, library.load(p, process), done);
    Label counts = p.label();
    p.jumpIfZero(library.load(p, words + NoMappedFile.HOLDS), counts);
    // Unlike dladdr, this does not wait for a library's constructor, which may wait for us.
    Word visitor = library.address(p, isInExemptLibrary);
    p.jumpUnlessZero(p.low(library.call(p, "dl_iterate_phdr", visitor, p.argument(2)), 4), done);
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

  /** Takes a loaded object, that record's size, and an address. */
  private Procedure isInExemptLibrary(List<Integer> exempt) {
    Procedure p = new Procedure();
    Label isExempt = p.label();
    Label no = p.label();
    Word object = p.argument(0);
    Word name = library.call(p, "strrchr", p.load(object, OBJECT_PATH), Word.of('/'));
    p.jumpIfZero(name, no);
    for (int i = 0; i < exempt.size(); i++) {
      Word start = library.address(p, exempt.get(i));
      Word length = Word.of(KEEP_THEIR_FILES.get(i).length());
      p.jumpIfZero(p.low(library.call(p, "strncmp", name, start, length), 4), isExempt);
    }
    p.mark(no);
    p.give(Word.ZERO);

    p.mark(isExempt);
    Segments.around(p, object, p.argument(2), no);
    p.give(Word.ONE);
    return p;
  }
}
