package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.vm.Zgc;

/**
 * Looks for what still points into the seeder once all holes are cut. It knows nothing of
 * relocations: it asks the kernel about every 64 bits that stand where an address could.
 */
final class AddressCheck {
  /** {@code msync}, which then does nothing, and fails only if nothing is mapped there. */
  private static final int SYNC = 26;

  private static final int LATER = 1;
  private static final int NOT_MAPPED = 12;

  /** The kernel maps nothing below this unasked. The VM asks for its heap and its classes. */
  private static final long LOWEST = 1L << 40;

  private static final long HIGHEST = 1L << 47;
  private static final long END_OF_ZGC = 1L << 45;

  private AddressCheck() {}

  static void requireNone(Blob blob) throws Refusal {
    for (int at = 0; at < blob.codeStart; at += Long.BYTES) {
      // The header holds no object, but two of its offsets together can look like one of ZGC's.
      if (!Zgc.IS_ON || at >= blob.constantsStart || blob.word(at) >= END_OF_ZGC) {
        require(blob.word(at));
      }
    }
    for (int at = blob.codeStart; at < blob.codeEnd - 1; at++) {
      if (blob.isWideMove(at)) {
        require(blob.word(at + 2));
      }
    }
    for (int at = blob.codeEnd; at < blob.bytes.length; at += Long.BYTES) {
      require(blob.word(at));
    }
  }

  private static void require(long value) throws Refusal {
    if (value >= LOWEST
        && value < HIGHEST
        && Native.syscall(SYNC, value & -Native.PAGE, 1, LATER, 0, 0, 0) != -NOT_MAPPED) {
      throw new Refusal(Reason.ADDRESS, "it holds an address that no relocation explains");
    }
  }
}
