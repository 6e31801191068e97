package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;

/**
 * Looks for what still points into the seeder once all holes are cut. It knows nothing of
 * relocations: it asks the kernel about every 64 bits that stand where an address could.
 */
final class AddressCheck {
  private static final int RESIDENCE = 27;

  /** The kernel maps nothing below this unasked. The VM asks for its heap and its classes. */
  private static final long LOWEST = 1L << 40;

  private static final long HIGHEST = 1L << 47;
  private static final long ANSWER = Raw.allocate(1);

  private AddressCheck() {}

  static void requireNone(Blob blob) throws Refusal {
    for (int at = 0; at < blob.codeStart; at += Long.BYTES) {
      require(blob.word(at));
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
        && Native.syscall(RESIDENCE, value & -Native.PAGE, 1, ANSWER, 0, 0, 0) == 0) {
      throw new Refusal(Reason.ADDRESS, "it holds an address that no relocation explains");
    }
  }
}
