package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.nio.charset.StandardCharsets;

/** The VM's own form of a name, by its address. */
public final class VmSymbol {
  private static final long LENGTH = VmTables.offset("Symbol::_length");
  private static final long BODY = VmTables.offset("Symbol::_body");

  private static final long INTERN = intern();

  private VmSymbol() {}

  /** The VM keeps it for good. */
  public static long intern(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return Native.run(INTERN, bytes, null, bytes.length, 0);
  }

  static String text(long symbol) {
    return new String(Raw.bytes(symbol + BODY, Raw.u2(symbol + LENGTH)), StandardCharsets.UTF_8);
  }

  static char first(long symbol) {
    return (char) Raw.u1(symbol + BODY);
  }

  /** Equals the digest of its text. */
  static long digest(long symbol) {
    int length = Raw.u2(symbol + LENGTH);
    // Eight bytes are read at least, and a symbol's header has only six.
    return length < 2
        ? Digest.of(Raw.bytes(symbol + BODY, length))
        : Digest.of(null, symbol + BODY, length);
  }

  private static long intern() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word copy =
        p.call(
            Libjvm.symbol("_Z23resource_allocate_bytesmN17AllocFailStrategy13AllocFailEnumE"),
            vm.a,
            Word.ZERO);
    p.call(Native.function("memcpy"), copy, p.add(p.load(vm.one, 0), Raw.BYTES), vm.a);
    vm.give(p.call(Libjvm.symbol("_ZN11SymbolTable10new_symbolEPKci"), copy, vm.a));
    return vm.finish();
  }
}
