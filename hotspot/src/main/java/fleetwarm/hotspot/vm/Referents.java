package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * Reads a soft reference, and does not count as a use of it. A compiled call of {@code Unsafe}
 * would not tell {@link Zgc} of the read, which could then free the object in our hands.
 */
final class Referents {
  private static final long READ = read();

  private Referents() {}

  static @Nullable Object of(Reference<?> reference) {
    return Native.fetch(READ, reference, null, 0, 0);
  }

  private static long read() {
    Procedure p = new Procedure();
    Word offset = Word.of(Raw.UNSAFE.objectFieldOffset(Reference.class, "referent"));
    long get = Libjvm.symbol(Unexported.UNSAFE_GET_REFERENCE);
    p.give(p.call(get, p.argument(0), Word.ZERO, p.argument(3), offset));
    return p.finish();
  }
}
