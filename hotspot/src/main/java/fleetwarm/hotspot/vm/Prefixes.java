package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** Lets a hook test how one of the VM's symbols starts. */
public final class Prefixes {
  private static final long STARTS_WITH = startsWith();

  private Prefixes() {}

  public static void jumpIfStarts(Procedure p, Word symbol, Label target, String... prefixes) {
    for (String prefix : prefixes) {
      Word text = Word.of(Raw.allocate(prefix));
      p.jumpUnlessZero(p.call(STARTS_WITH, symbol, text, Word.of(prefix.length())), target);
    }
  }

  private static long startsWith() {
    Procedure p = new Procedure();
    Label no = p.label();
    Word symbol = p.argument(0);
    Word size = p.argument(2);
    p.jumpIf(p.load(symbol, "Symbol::_length", 2), Test.BELOW, size, no);
    Word text = p.add(symbol, VmTables.offset("Symbol::_body"));
    p.jumpUnlessZero(p.low(p.call(Native.function("memcmp"), text, p.argument(1), size), 4), no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }
}
