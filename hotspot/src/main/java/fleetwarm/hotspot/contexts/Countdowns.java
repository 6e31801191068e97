package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * Has C1 put a countdown before each virtual call, at whose end the {@link CallSampler} runs. Each
 * countdown is a little longer than its last. So a rare call soon has some samples, and those of a
 * busy one grow only with the square root of its calls.
 */
final class Countdowns {
  // A countdown has the function to call, the calls left, the calls in all, and its age.
  private static final int LEFT = 8;
  private static final int LENGTH = 12;
  private static final int AGE = 14;
  private static final int BYTES = 16;

  /** They are handed out in turn. Two calls that share one are only sampled less evenly. */
  private static final int COUNTDOWNS = 1 << 16;

  /** A countdown grows by one call after 2 to this power of samples. */
  private static final int GROWTH_BITS = 2;

  /** A sample at a call that has had only one class ages its countdown so much. */
  private static final int DULL_SAMPLE = 64;

  private static final int OLDEST = 0xFFFF;

  /** Up to 2 to this power of calls are added by chance, so that no loop's period is met. */
  private static final int JITTER_BITS = 4;

  // Java passes arguments in C's six registers, with the receiver in rsi, and in xmm0 to xmm7.
  /** {@code push} those six and rax; {@code sub rsp, 64}; {@code movsd [rsp + 8 * n], xmmN} */
  private static final String SAVE =
      "5756525141504151"
          + "50"
          + "4883ec40"
          + "f20f11442400f20f114c2408f20f11542410f20f115c2418"
          + "f20f11642420f20f116c2428f20f11742430f20f117c2438";

  /** {@code mov rdi, rax; lea rdx, [rsp + 128]; mov rax, ...} */
  private static final String ARGUMENTS = "4889c7" + "488d942480000000" + "48b8";

  /** {@code call rax}, all that {@link #SAVE} did in reverse, and {@code ret} */
  private static final String CALL_AND_RESTORE =
      "ffd0"
          + "f20f10442400f20f104c2408f20f10542410f20f105c2418"
          + "f20f10642420f20f106c2428f20f10742430f20f107c2438"
          + "4883c440"
          + "58"
          + "41594158595a5e5f"
          + "c3";

  private final long countdowns = ContextTree.untouched((long) BYTES * COUNTDOWNS);
  private final long turn = Raw.allocate(Long.BYTES);
  private final long isOver = Raw.allocate(Long.BYTES);
  private final long atZero;

  /** See {@link CallSampler#assemble}. */
  Countdowns(long sample) {
    byte[] before = HexFormat.of().parseHex(SAVE + ARGUMENTS);
    byte[] after = HexFormat.of().parseHex(CALL_AND_RESTORE);
    ByteBuffer code = ByteBuffer.allocate(before.length + Long.BYTES + after.length);
    code.order(ByteOrder.LITTLE_ENDIAN).put(before).putLong(restarting(sample)).put(after);
    atZero = Native.place(code.array());
  }

  /** C1's later code gets none, and those that it has take no more samples. */
  void stop() {
    Raw.UNSAFE.putLongVolatile(null, isOver, 1);
  }

  /**
   * Stands in for the assembler's function that emits a virtual call. The arguments are in place by
   * then, and rax is free. C1 has aligned the call, so this adds a multiple of eight bytes.
   */
  long emitting(long emitCall) {
    Procedure p = new Procedure();
    Label usual = p.label();
    p.jumpUnlessZero(p.load(Word.of(isOver), 0), usual);
    Word next = p.and(p.add(p.load(Word.of(turn), 0), BYTES), BYTES * COUNTDOWNS - 1);
    p.store(Word.of(turn), 0, next);
    Word countdown = p.add(next, countdowns);
    p.store(countdown, 0, Word.of(atZero));
    p.store(countdown, LEFT, Word.ZERO);
    Word[] code = {
      Word.of(0x00441F0F), // Six bytes of nop,
      Word.of(0xB8489000L), // and mov rax, countdown
      countdown,
      p.shift(countdown, -Integer.SIZE),
      Word.of(0x790048FF | LEFT << 16), // dec dword [rax + LEFT]; jns
      Word.of(0x9010FF02L) // over the next: call [rax]; nop
    };
    long emit = Libjvm.symbol(Unexported.ASSEMBLER_EMIT_DATA);
    for (Word fourBytes : code) {
      p.call(emit, p.argument(0), fourBytes, /* no relocation */ Word.ZERO, Word.ZERO);
    }
    p.mark(usual);
    p.passTo(emitCall);
    return p.finish();
  }

  /** {@code (countdown, receiver, stack)}. A sample stands for all calls since the last. */
  private long restarting(long sample) {
    Procedure p = new Procedure();
    Label telling = p.label();
    Label over = p.label();
    Word countdown = p.argument(0);
    p.jumpUnlessZero(p.load(Word.of(isOver), 0), over);
    Word calls = p.add(p.load(countdown, LENGTH, 2), 1);
    Word age = p.load(countdown, AGE, 2);
    Word jitter = ContextTree.hash(p, p.multiply(p.add(age, calls), countdown), JITTER_BITS);
    Word length = p.add(p.shift(age, -GROWTH_BITS), jitter);
    p.store(countdown, LEFT, length, 4);
    p.store(countdown, LENGTH, length, 2);
    p.jumpUnlessZero(p.call(sample, p.argument(1), p.argument(2), calls), telling);
    p.set(age, p.add(age, DULL_SAMPLE));
    p.mark(telling);
    p.store(countdown, AGE, p.lesser(p.add(age, 1), Word.of(OLDEST)), 2);
    p.give(Word.ZERO);
    p.mark(over);
    p.store(countdown, LEFT, Word.of(Integer.MAX_VALUE), 4);
    p.give(Word.ZERO);
    return p.finish();
  }
}
