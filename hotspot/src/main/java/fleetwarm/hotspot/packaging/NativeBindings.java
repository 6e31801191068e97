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
 * The part of {@code heap.so} that sees each native method get its function, be that by a search or
 * by {@code RegisterNatives}, and tells {@link ForeignCode} of those that it cannot vouch for.
 */
final class NativeBindings {
  // Of a Dl_info.
  private static final int INFO_BYTES = 32;
  private static final int INFO_PATH = 0;
  private static final int INFO_BASE = 8;
  private static final int INFO_NAME = 16;

  private static final String MAPS_A_FILE = "Java_sun_nio_ch_UnixFileDispatcherImpl_map0";

  /** How the names of the functions in the JDK's libraries start. JNA's too have "com_sun". */
  private static final List<String> OF_THE_JDK =
      List.of(
          "Java_java_",
          "Java_jdk_",
          "Java_sun_",
          "Java_com_sun_imageio_",
          "Java_com_sun_java_",
          "Java_com_sun_management_",
          "Java_com_sun_security_");

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int words;
  private final int isWatching;

  NativeBindings(SharedObject library, JvmSymbols symbols) {
    this.symbols = symbols;
    this.library = library;
    words = library.variable(ForeignCode.WORDS);
    isWatching = library.variable(1);
  }

  /** Adds its procedures. Returns the place of the one that must run before any Java code. */
  int export() {
    Procedure ask = new Procedure();
    ask.give(library.address(ask, words));
    library.add("fleetwarm_bindings", ask);
    int mapsAFile = addText(MAPS_A_FILE);
    int netty = addText(Libraries.NETTYS_TRANSPORT);
    List<Integer> ofTheJdk = OF_THE_JDK.stream().map(this::addText).toList();
    int origin = library.add("fleetwarm_origin", origin(mapsAFile, netty, ofTheJdk));
    Libraries libraries = new Libraries(library, symbols, words);
    int note = library.addHidden(note(origin, libraries));
    int found = library.addHidden(found(note));
    int registered = library.addHidden(registered(note));

    Procedure p = new Procedure();
    Label done = p.label();
    Label watched = p.label();
    p.jumpUnlessZero(library.load(p, isWatching), done);
    library.store(p, isWatching, Word.ONE);
    symbols.redirect(p, Needed.FIND_NATIVE, Needed.BIND_NATIVE, found, done);
    symbols.redirect(p, Needed.REGISTER_NATIVES, Needed.REGISTER_NATIVE, registered, done);
    Label next = p.here();
    symbols.redirect(p, Needed.REGISTER_NATIVES, Needed.REGISTER_NATIVE, registered, watched);
    p.jump(next);
    p.mark(watched);
    libraries.hearLoads(p);
    library.store(p, words + ForeignCode.REGISTRAR, symbols.addressOf(p, Needed.REGISTER_NATIVE));
    library.store(p, words + ForeignCode.IS_ABSENT, Word.ONE);
    library.store(p, words + ForeignCode.IS_ONLY_THE_JDKS, Word.ONE);
    p.mark(done);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  private int addText(String text) {
    return library.addBytes((text + "\0").getBytes(US_ASCII));
  }

  /** For {@code (method, function, postsEvent)}. */
  private Procedure found(int note) {
    Procedure p = new Procedure();
    p.call(library.address(p, note), p.argument(1));
    p.passTo(symbols.addressOf(p, Needed.BIND_NATIVE));
    return p;
  }

  /** For {@code (class, name, descriptor, function, thread)}. */
  private Procedure registered(int note) {
    Procedure p = new Procedure();
    p.call(library.address(p, note), p.argument(3));
    p.passTo(library.load(p, words + ForeignCode.REGISTRAR));
    return p;
  }

  /** Takes a function that is about to be bound. */
  private Procedure note(int origin, Libraries libraries) {
    Procedure p = new Procedure();
    Label endsClaim = p.label();
    Label done = p.label();
    Word result = p.call(library.address(p, origin), p.argument(0));
    p.jumpIf(result, Test.EQUAL, Word.of(ForeignCode.HARMLESS), done);
    p.jumpIf(result, Test.EQUAL, Word.of(ForeignCode.MAPS_FILES), endsClaim);
    library.store(p, words + ForeignCode.IS_ONLY_THE_JDKS, Word.ZERO);
    p.jumpIf(result, Test.UNEQUAL, Word.of(ForeignCode.OF_A_LIBRARY), endsClaim);
    libraries.jumpIfHeard(p, p.argument(0), done);
    p.mark(endsClaim);
    library.store(p, words + ForeignCode.IS_ABSENT, Word.ZERO);
    p.fence();
    Word hook = library.load(p, words + ForeignCode.BEFORE_BINDING);
    p.jumpIfZero(hook, done);
    p.call(hook);
    p.mark(done);
    p.give(Word.ZERO);
    return p;
  }

  /** Takes a function. Each downcall needs the natives that one of the JVM's registers. */
  private Procedure origin(int mapsAFile, int netty, List<Integer> ofTheJdk) {
    Procedure p = new Procedure();
    Label harmless = p.label();
    Label ofALibrary = p.label();
    Label maps = p.label();
    Label other = p.label();
    Word function = p.argument(0);
    Word info = p.buffer(INFO_BYTES);
    p.jumpIf(function, Test.EQUAL, symbols.addressOf(p, Needed.START_DOWNCALLS), other);
    Word jvm = baseOf(p, symbols.addressOf(p, Needed.JAVA_VM), info, other);
    Word base = baseOf(p, function, info, other);
    p.jumpIf(base, Test.EQUAL, jvm, harmless);
    p.jumpIf(base, Test.EQUAL, library.address(p, 0), harmless);
    Word path = p.load(info, INFO_PATH);
    p.jumpUnlessZero(library.call(p, "strstr", path, library.address(p, netty)), harmless);
    Word name = p.load(info, INFO_NAME);
    p.jumpIfZero(name, ofALibrary);
    jumpIfStarts(p, name, mapsAFile, MAPS_A_FILE, maps);
    for (int i = 0; i < ofTheJdk.size(); i++) {
      jumpIfStarts(p, name, ofTheJdk.get(i), OF_THE_JDK.get(i), harmless);
    }
    p.mark(ofALibrary);
    p.give(Word.of(ForeignCode.OF_A_LIBRARY));
    p.mark(maps);
    p.give(Word.of(ForeignCode.MAPS_FILES));
    p.mark(other);
    p.give(Word.of(ForeignCode.OTHER));
    p.mark(harmless);
    p.give(Word.of(ForeignCode.HARMLESS));
    return p;
  }

  private Word baseOf(Procedure p, Word address, Word info, Label inNoLibrary) {
    p.jumpIfZero(p.low(library.call(p, "dladdr", address, info), 4), inNoLibrary);
    return p.load(info, INFO_BASE);
  }

  private void jumpIfStarts(Procedure p, Word name, int place, String start, Label target) {
    Word length = Word.of(start.length());
    p.jumpIfZero(
        p.low(library.call(p, "strncmp", name, library.address(p, place), length), 4), target);
  }
}
