package fleetwarm.hotspot.heat;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SamplerTest {
  private static volatile long sink;

  private final Vm vm = new Vm(new Loaders());
  private final Sampler sampler = new Sampler();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean ends;

  @AfterEach
  void end() throws InterruptedException {
    ends = true;
    for (Thread thread : threads) {
      thread.join();
    }
    vm.release();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeInASmallMethod_isChargedToItsCallerToo(boolean isVirtual) throws Exception {
    VmMethod inner = method("inner");
    VmMethod outer = method("outer");
    inner.addFlags(VmMethod.DONT_INLINE);
    outer.addFlags(VmMethod.DONT_INLINE);
    Runnable work =
        () -> {
          while (!ends) {
            sink = outer(sink);
          }
        };
    threads.add(isVirtual ? Thread.ofVirtual().unstarted(work) : new Thread(work));
    threads.get(0).start();

    Sample sample = null;
    while (sample == null) {
      VmCompilers.compile(outer, Header.TOP_LEVEL);
      Thread.sleep(1);
      int[] expected = {MethodState.compileIdOf(inner.id()), MethodState.compileIdOf(outer.id())};
      for (Sample taken : sampler.take()) {
        int[] found = taken.compileIds();
        sample =
            found.length > 1 && found[0] == expected[0] && found[1] == expected[1] ? taken : sample;
      }
    }

    assertThat(sample.charges(0)).isTrue();
    assertThat(sample.charges(1)).isTrue();
  }

  @Test
  void threadsThatEndWhileTheyAreAsked_leaveTheirQuestionsFree() throws InterruptedException {
    for (int i = 0; i < 12; i++) {
      threads.add(new Thread(this::startShortThreads));
      threads.get(i).start();
    }

    int samples = 0;
    while (samples < 300) {
      samples += sampler.take().size();
      Thread.sleep(0, 100_000);
    }

    assertThat(samples).isLessThan(310);
  }

  @Test
  void deepRecursion_isNoticed() throws InterruptedException {
    assertThat(sampler.hasSeenDeepStack()).isFalse();
    Runnable work =
        () -> {
          while (!ends) {
            sink = descend(20_000);
          }
        };
    threads.add(new Thread(null, work, "deep", 4 << 20));
    threads.get(0).start();

    while (!sampler.hasSeenDeepStack()) {
      var unused = sampler.take();
      Thread.sleep(1);
    }
  }

  @Test
  void recursion_isChargedOnce() {
    Sample sample = new Sample(new int[] {5, 5, 6, 7}, 3);

    assertThat(List.of(sample.charges(0), sample.charges(1), sample.charges(2), sample.charges(3)))
        .containsExactly(true, false, true, false);
  }

  private void startShortThreads() {
    while (!ends) {
      Thread thread = new Thread(() -> sink = outer(sink));
      thread.start();
      while (thread.isAlive()) {
        sink = outer(sink);
      }
    }
  }

  private VmMethod method(String name) {
    return requireNonNull(vm.classOf(SamplerTest.class).method(name, "(J)J"));
  }

  private static long descend(long depth) {
    return depth == 0 ? 0 : 1 + descend(depth - 1);
  }

  private static long outer(long value) {
    long result = value;
    for (int i = 0; i < 1000; i++) {
      result = inner(result);
    }
    return result;
  }

  private static long inner(long value) {
    return 31 * value + 1;
  }
}
