package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.util.concurrent.locks.LockSupport;

/**
 * The routines that the VM generates for its AES, GHASH and SHA-256 intrinsics. Java code gets to
 * them only once C2 has compiled it. They work on native memory, and may read past their input.
 */
final class CryptoStubs {
  /** C2's thread generates them as it starts, which takes milliseconds. */
  private static final long WAIT_NS = 10_000_000_000L;

  private static final long PAUSE_NS = 2_000_000;

  /** The counter stub's seventh argument, which goes on the stack, lies so far behind its sixth. */
  static final int USED_BEHIND_PAD = 16;

  /** Takes {@code (data, stub, key, counter, length, pad)}, and has the stub work in place. */
  private static final byte[] CALL_COUNTER_STUB = {
    0x48,
    (byte) 0x89,
    (byte) 0xF0, // mov rax, rsi
    0x48,
    (byte) 0x89,
    (byte) 0xFE, // mov rsi, rdi
    0x4D,
    (byte) 0x8D,
    0x51,
    USED_BEHIND_PAD, // lea r10, [r9 + 16]
    0x41,
    0x52, // push r10
    (byte) 0xFF,
    (byte) 0xD0, // call rax
    0x59, // pop rcx
    (byte) 0xC3 // ret
  };

  private final long counterMode;
  private final long ghash;
  private final long sha256;
  private final long callCounterStub;

  CryptoStubs() {
    long generated = Libjvm.symbol(Unexported.STUB_ROUTINES_COMPILER_STUBS_CODE);
    long startNs = System.nanoTime();
    while (Raw.word(generated) == 0 && System.nanoTime() - startNs < WAIT_NS) {
      LockSupport.parkNanos(PAUSE_NS);
    }
    counterMode = Raw.word(Libjvm.symbol(Unexported.STUB_ROUTINES_COUNTER_MODE_AES_CRYPT));
    ghash = Raw.word(Libjvm.symbol(Unexported.STUB_ROUTINES_GHASH_PROCESS_BLOCKS));
    sha256 = Raw.word(Libjvm.symbol(Unexported.STUB_ROUTINES_SHA256_IMPL_COMPRESS_MB));
    callCounterStub = Native.place(CALL_COUNTER_STUB);
  }

  /** The processor or an option may rule stubs out. */
  boolean hasAes() {
    return counterMode != 0 && ghash != 0;
  }

  boolean hasSha256() {
    return sha256 != 0;
  }

  /**
   * Adds AES's key stream to the data, and moves the counter on.
   *
   * @param roundKeys laid out as an {@code int[]}'s elements, with that array's header before them
   * @param pad the key stream's last block, and behind it how many of its bytes are used
   */
  void crypt(long data, int length, long roundKeys, long counter, long pad) {
    Native.call(callCounterStub, data, counterMode, roundKeys, counter, length, pad);
  }

  /** {@code table} starts with the hash key, and the stub keeps that key's powers behind it. */
  void ghash(long state, long table, long data, int blocks) {
    Native.call(ghash, state, table, data, blocks, 0, 0);
  }

  /** The stubs for AVX2 and for the SHA extensions agree only on a limit inside the last block. */
  void sha256(long state, long data, int bytes) {
    Native.call(sha256, data, state, 0, bytes - 1, 0, 0);
  }
}
