package fleetwarm.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.LabException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CorePoolTest {
  private final CorePool pool = new CorePool(Cores.only(List.of(3, 4, 5)));

  @Test
  void run_manyAtOnce_neverShareACore() throws Exception {
    Set<Integer> inUse = ConcurrentHashMap.newKeySet();
    CorePool.Task<Integer> task =
        cores -> {
          assertThat(cores.numbers()).allMatch(inUse::add);
          Thread.sleep(1);
          inUse.removeAll(cores.numbers());
          return cores.count();
        };

    List<Integer> counts =
        Background.awaitAll(
            IntStream.range(0, 200)
                .mapToObj(i -> new Background<>("task", () -> pool.run(i % 3, 1 + i % 4, task)))
                .toList());

    assertThat(counts).startsWith(1, 2, 3, 3, 1);
  }

  @Test
  void run_taskFails_givesItsCoresBack() throws Exception {
    CorePool.Task<Integer> failing =
        cores -> {
          throw new LabException("wrong answer");
        };

    assertThatThrownBy(() -> pool.run(0, 2, failing)).hasMessage("wrong answer");
    assertThat(pool.run(0, 3, Cores::numbers)).containsExactly(3, 4, 5);
  }
}
