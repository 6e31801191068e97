package fleetwarm.hotspot.record;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each trace stands for one of C2's threads. */
@Timeout(120)
final class CompileSizeTest {
  private final long margin = Raw.allocate(Long.BYTES);
  private final CompileSize size = new CompileSize(margin);
  private final long large = Raw.allocate(Trace.REFERENCES);
  private final long small = Raw.allocate(Trace.REFERENCES);
  private final long begin = assemble(size::begin);
  private final long end = assemble(CompileSize::end);

  @Test
  void giveUp_lastsUntilTheLargeCompileEnds_andSparesTheNext() throws InterruptedException {
    run(begin, large);
    run(begin, small);
    size.giveUp();
    run(end, small);

    Thread next = Thread.ofPlatform().daemon().start(() -> run(begin, small));
    boolean hasBegun = next.join(Duration.ofMillis(200));
    long marginOfLarge = Raw.word(margin);
    run(end, large);
    next.join();

    assertThat(hasBegun).isFalse();
    assertThat(marginOfLarge).isPositive();
    assertThat(Raw.word(margin)).isZero();
  }

  @Test
  void hasLongOne_onlyForACompileSeenTwice() {
    run(begin, small);
    assertThat(size.hasLongOne()).isFalse();
    run(end, small);
    run(begin, large);
    assertThat(size.hasLongOne()).isFalse();
    run(begin, small);
    run(end, small);
    assertThat(size.hasLongOne()).isTrue();
    run(end, large);
    assertThat(size.hasLongOne()).isFalse();
  }

  private static long assemble(BiConsumer<Procedure, Word> part) {
    Procedure p = new Procedure();
    part.accept(p, p.argument(0));
    p.give(Word.ZERO);
    return p.finish();
  }

  private static void run(long procedure, long trace) {
    Native.call(procedure, trace, 0, 0);
  }
}
