package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.install.ForeignCode;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;
import java.util.List;

/**
 * The part of {@code heap.so} that vouches for a service's libraries until one maps a file. Before
 * the JVM loads the first, it begins a {@link MappingWatch}. That hears all if no unknown library
 * was there before, and none that comes later makes {@link KernelCalls}.
 */
final class Libraries {
  /** It maps no file and starts no thread. Many servers load no other, and so need no watch. */
  static final String NETTYS_TRANSPORT = "netty_transport_native_epoll_x86_64";

  /** In the paths of the libraries that give Java no address in a file, whoever calls them. */
  private static final List<String> KNOWN =
      List.of(
          "linux-vdso.so.",
          "/ld-linux-x86-64.so.",
          "/libc.so.",
          "/libdl.so.",
          "/libm.so.",
          "/libnss_",
          "/libpthread.so.",
          "/libresolv.so.",
          "/librt.so.",
          "/libgcc_s.so.",
          "/libstdc++.so.",
          "/libz.so.",
          "/lib/hotspot/heap.so",
          "/lib/hotspot/start.so",
          "/libfleetwarm.so",
          NETTYS_TRANSPORT);

  private static final String JVM_IN_ITS_JDK = "lib/server/libjvm.so";

  // Of a Dl_info, and of a dl_phdr_info.
  private static final int INFO_BYTES = 32;
  private static final int OBJECT_PATH = 8;
  private static final int LOADS_SO_FAR = 32;

  // The states of the watch.
  private static final Word OFF = Word.ZERO;
  private static final Word BEGINNING = Word.ONE;
  private static final Word ON = Word.of(2);

  // What a visit of the libraries gives, besides 0 for all being well.
  private static final Word DOUBT = Word.ONE;
  private static final Word AS_BEFORE = Word.of(2);

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int words;
  private final int state;

  /** The JVM's process, once the watch begins. */
  private final int process;

  /** The thread for which the JVM is loading a library, or 0. */
  private final int loader;

  /** How many libraries had been loaded when all were last found to be heard. */
  private final int vouchedLoads;

  private final int isKnown;
  private final int areHeard;
  private final int load;

  /** Takes the place of the words of {@link ForeignCode}. */
  Libraries(SharedObject library, JvmSymbols symbols, int words) {
    this.library = library;
    this.symbols = symbols;
    this.words = words;
    state = library.variable(1);
    process = library.variable(1);
    loader = library.variable(1);
    vouchedLoads = library.variable(1);
    List<Integer> known =
        KNOWN.stream().map(part -> library.addBytes((part + "\0").getBytes(US_ASCII))).toList();
    int jvmPath = library.variable(1);
    isKnown = library.addHidden(isKnown(known, jvmPath));
    int visitor = library.addHidden(visitor(library.addHidden(new KernelCalls(library).write())));
    areHeard = library.addHidden(areHeard(visitor));
    int endClaim = library.addHidden(endClaim());
    int watch = new MappingWatch(library, symbols).export(endClaim);
    load = library.addHidden(load(jvmPath, watch, endClaim));
  }

  /** Sets the hook. Without it, no library is vouched for. */
  void hearLoads(Procedure p) {
    Label done = p.label();
    symbols.redirect(p, Needed.LOAD_LIBRARY, Needed.OPEN_LIBRARY, load, done);
    p.mark(done);
  }

  /** For a function of a library's. One that is known by its path alone has not been read. */
  void jumpIfHeard(Procedure p, Word function, Label target) {
    Label no = p.label();
    p.jumpIf(library.load(p, state), Test.UNEQUAL, ON, no);
    p.jumpIfZero(library.load(p, words + ForeignCode.IS_ABSENT), no);
    p.jumpUnlessZero(p.call(library.address(p, isKnown), pathOf(p, function, no)), no);
    p.jumpUnlessZero(p.call(library.address(p, areHeard)), target);
    p.mark(no);
  }

  /** For {@code (path, error, length)}, on a thread in native code. */
  private Procedure load(int jvmPath, int watch, int endClaim) {
    Procedure p = new Procedure();
    Label open = p.label();
    Label unheard = p.label();
    Label done = p.label();
    p.jumpIfZero(library.load(p, words + ForeignCode.IS_ABSENT), open);
    library.store(p, jvmPath, pathOf(p, symbols.addressOf(p, Needed.JAVA_VM), open));
    p.jumpIfZero(p.argument(0), open);
    p.jumpUnlessZero(p.call(library.address(p, isKnown), p.argument(0)), open);
    library.store(p, process, p.low(library.call(p, "getpid"), 4));
    Word was = p.exchange(library.address(p, state), 0, OFF, BEGINNING);
    p.jumpIf(was, Test.EQUAL, ON, open);
    p.jumpIf(was, Test.EQUAL, BEGINNING, unheard);
    p.jumpIfZero(p.call(library.address(p, areHeard)), unheard);
    p.jumpIfZero(p.call(library.address(p, watch)), unheard);
    library.store(p, state, ON);
    p.jump(open);
    p.mark(unheard);
    p.call(library.address(p, endClaim));

    p.mark(open);
    Word opener = symbols.addressOf(p, Needed.OPEN_LIBRARY);
    Label ends = p.label();
    library.store(p, loader, library.call(p, "pthread_self"));
    Word handle = p.call(opener, p.argument(0), p.argument(1), p.argument(2));
    library.store(p, loader, Word.ZERO);
    p.jumpIf(library.load(p, state), Test.UNEQUAL, ON, done);
    p.jumpIfZero(library.load(p, words + ForeignCode.IS_ABSENT), ends);
    p.jumpUnlessZero(p.call(library.address(p, areHeard)), done);
    p.mark(ends);
    p.call(library.address(p, endClaim));
    p.mark(done);
    p.give(handle);
    return p;
  }

  private Word pathOf(Procedure p, Word address, Label inNoLibrary) {
    Word info = p.buffer(INFO_BYTES);
    p.jumpIfZero(p.low(library.call(p, "dladdr", address, info), 4), inNoLibrary);
    return p.load(info, 0);
  }

  /** For any thread that is not in the VM. */
  private Procedure endClaim() {
    Procedure p = new Procedure();
    Label done = p.label();
    // A forked child runs no Java code, and would wait for threads that it does not have.
    p.jumpIf(p.low(library.call(p, "getpid"), 4), Test.UNEQUAL, library.load(p, process), done);
    library.store(p, words + ForeignCode.IS_ABSENT, Word.ZERO);
    p.fence();
    // A constructor holds the loader's lock. The load ends the claim before it returns to Java.
    p.jumpIf(library.call(p, "pthread_self"), Test.EQUAL, library.load(p, loader), done);
    p.jumpIfZero(library.load(p, words + ForeignCode.BEFORE_BINDING), done);
    p.call(library.load(p, words + ForeignCode.BEFORE_MAPPING));
    p.mark(done);
    p.give(Word.ZERO);
    return p;
  }

  private Procedure areHeard(int visitor) {
    Procedure p = new Procedure();
    Label no = p.label();
    Word loads = p.buffer(Long.BYTES);
    Word outcome = p.low(library.call(p, "dl_iterate_phdr", library.address(p, visitor), loads), 4);
    p.jumpIf(outcome, Test.EQUAL, DOUBT, no);
    library.store(p, vouchedLoads, p.load(loads, 0));
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p;
  }

  /** Takes a loaded object, that record's size, and a place for the count of loads. */
  private Procedure visitor(int callsKernel) {
    Procedure p = new Procedure();
    Label asBefore = p.label();
    Label isHeard = p.label();
    Label doubt = p.label();
    Word object = p.argument(0);
    Word loads = p.load(object, LOADS_SO_FAR);
    p.store(p.argument(2), 0, loads);
    p.jumpIf(loads, Test.EQUAL, library.load(p, vouchedLoads), asBefore);
    Word path = p.load(object, OBJECT_PATH);
    p.jumpIfZero(p.load(path, 0, 1), isHeard); // The program, which is java.
    p.jumpUnlessZero(p.call(library.address(p, isKnown), path), isHeard);
    p.jumpIf(library.load(p, state), Test.UNEQUAL, ON, doubt);
    p.jumpIfZero(p.call(library.address(p, callsKernel), object), isHeard);
    p.mark(doubt);
    p.give(DOUBT);
    p.mark(asBefore);
    p.give(AS_BEFORE);
    p.mark(isHeard);
    p.give(Word.ZERO);
    return p;
  }

  /** Takes a path. The JDK's own libraries are known too. */
  private Procedure isKnown(List<Integer> known, int jvmPath) {
    Procedure p = new Procedure();
    Label yes = p.label();
    Word path = p.argument(0);
    for (int part : known) {
      p.jumpUnlessZero(library.call(p, "strstr", path, library.address(p, part)), yes);
    }
    Word jvm = library.load(p, jvmPath);
    Word home = p.add(library.call(p, "strlen", jvm), -JVM_IN_ITS_JDK.length());
    p.jumpIfZero(p.low(library.call(p, "strncmp", path, jvm, home), 4), yes);
    p.give(Word.ZERO);
    p.mark(yes);
    p.give(Word.ONE);
    return p;
  }
}
