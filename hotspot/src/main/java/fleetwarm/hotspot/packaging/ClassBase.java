package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;
import java.util.List;

/**
 * The part of {@code heap.so} that has a JVM without an archive of classes encode them as one with
 * an archive does: from a base. Both then run the same code. If this fails, the encodings differ,
 * and so do the builds. See journal/across-archives.md.
 */
final class ClassBase {
  /** In the library's option if the runtime has no archive, so that none of its JVMs has a base. */
  private static final String BARE = "bare";

  private final SharedObject library;
  private final JvmSymbols symbols;
  private final int bare;

  ClassBase(SharedObject library, JvmSymbols symbols) {
    this.library = library;
    this.symbols = symbols;
    bare = library.addBytes((BARE + "\0").getBytes(US_ASCII));
  }

  /** Returns the place of the procedure that turns it on, which takes the library's option. */
  int export() {
    int hook = library.addHidden(choosing());
    Procedure p = new Procedure();
    Label done = p.label();
    p.jumpUnlessZero(library.call(p, "strstr", p.argument(0), library.address(p, bare)), done);
    for (Needed needed :
        List.of(Needed.START_METASPACE, Needed.SET_CLASS_BASE, Needed.CLASS_BASE)) {
      p.jumpIfZero(symbols.addressOf(p, needed), done);
    }
    symbols.redirect(p, Needed.START_METASPACE, Needed.CHOOSE_CLASS_BASE, hook, done);
    p.mark(done);
    p.give(Word.ZERO);
    return library.addHidden(p);
  }

  /** The JVM calls it with the start and the size of the classes' space, if it has no archive. */
  private Procedure choosing() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word start = p.argument(0);
    Word size = p.argument(1);
    p.call(symbols.addressOf(p, Needed.CHOOSE_CLASS_BASE), start, size);
    p.jumpUnlessZero(symbols.valueOf(p, Needed.CLASS_BASE), done);
    p.call(symbols.addressOf(p, Needed.SET_CLASS_BASE), start, size, start, /* shift */ Word.ZERO);
    p.mark(done);
    p.give(Word.ZERO);
    return p;
  }
}
