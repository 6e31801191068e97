package fleetwarm.hotspot.record;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import org.junit.jupiter.api.Test;

class TracesTest {
  private static final int LAST_WORD = Trace.BYTES - Long.BYTES;

  private final long take = take();

  @Test
  void take_afterAnotherThreadHasEnded_givesItsMappingBlank() {
    long first = takeOnANewThread();

    for (int i = 0; i < 5; i++) {
      assertThat(Raw.word(first + LAST_WORD)).isZero();
      assertThat(takeOnANewThread()).isEqualTo(first);
    }
  }

  @Test
  void take_whileTheLastTakerRuns_givesAnother() {
    long spare = takeOnANewThread();

    assertThat(Native.call(take, 0, 0, 0)).isEqualTo(spare);
    assertThat(takeOnANewThread()).isNotIn(0L, spare);
  }

  /** Unlike {@link Thread#join}, the C library's waits for a thread's destructors. */
  private long takeOnANewThread() {
    long word = Raw.allocate(Long.BYTES);
    assertThat((int) Native.call(Native.function("pthread_create"), word, 0, take, 0, 0, 0))
        .isZero();
    Native.call(Native.function("pthread_join"), Raw.word(word), word, 0);
    return Raw.word(word);
  }

  /** Takes a trace, writes to its end, and gives its address. */
  private static long take() {
    Procedure p = new Procedure();
    Label none = p.label();
    Word trace = new Traces().take(p, none);
    p.store(trace, LAST_WORD, Word.ONE);
    p.give(trace);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }
}
