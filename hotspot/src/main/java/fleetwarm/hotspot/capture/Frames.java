package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.Unsigned5;
import fleetwarm.hotspot.vm.VmMethod;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Objects;

/**
 * Refuses code whose frame, at any call, is larger than the interpreter's frames for the methods
 * that are under way there. A frame of C2's has room for all that it has inlined, and any call may
 * be part of a recursion. Code that calls nothing is on a stack only once.
 */
final class Frames {
  /** What each of the interpreter's frames has beside its locals, operands and monitors. */
  private static final int FIXED_WORDS = 11;

  private static final int PC_BYTES = VmTables.sizeOf("PcDesc");
  private static final int PC_OFFSET = (int) VmTables.offset("PcDesc::_pc_offset");
  private static final int PC_SCOPE = (int) VmTables.offset("PcDesc::_scope_decode_offset");

  private Frames() {}

  /** The calls are given by where they return to. The blob's header must still be C2's. */
  static void requireSmall(Compilation compilation, Blob blob, BitSet returns) throws Refusal {
    ByteBuffer pcs =
        ByteBuffer.wrap(compilation.parts()[Image.SCOPES]).order(ByteOrder.LITTLE_ENDIAN);
    int data = blob.i4(Header.SCOPE_DATA_OFFSET);
    for (int at = blob.i4(Header.PCS_OFFSET); at + PC_BYTES <= data; at += PC_BYTES) {
      int pc = pcs.getInt(at + PC_OFFSET);
      if (pc >= 0
          && returns.get(pc)
          && blob.i4(Header.FRAME_WORDS)
              > interpretedWords(compilation, data, pcs.getInt(at + PC_SCOPE))) {
        throw new Refusal(
            Reason.RECURSION, "a recursion through it would take more stack than the interpreter");
      }
    }
  }

  /** The least that the interpreter takes, from the method that has a call to the compiled one. */
  private static int interpretedWords(Compilation compilation, int data, int innermost) {
    int words = 0;
    for (int at = innermost; at != 0; ) {
      Unsigned5 in = new Unsigned5(compilation.parts()[Image.SCOPES], data + at);
      at = in.next();
      Object method = Objects.requireNonNull(Bets.metadataAt(compilation, in.next()));
      words += FIXED_WORDS + ((VmMethod) method).locals();
    }
    return words;
  }
}
