package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.nio.charset.StandardCharsets;

/** The VM's own form of a name, by its address. */
final class VmSymbol {
  private static final long LENGTH = VmTables.offset("Symbol::_length");
  private static final long BODY = VmTables.offset("Symbol::_body");

  private VmSymbol() {}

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
}
