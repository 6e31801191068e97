package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneTest {
  private static final int OTHER = -1;

  @Test
  void otherWork_behindAFullLane_waitsOnlyForItsWidth() {
    Queue<Runnable> thread = new ArrayDeque<>();
    List<Integer> done = new ArrayList<>();
    Lane lane = new Lane(thread::add, 3);
    List<Integer> tasks = IntStream.range(0, 100).boxed().toList();
    tasks.forEach(task -> lane.execute(() -> done.add(task)));
    thread.add(() -> done.add(OTHER));
    while (!thread.isEmpty()) {
      thread.remove().run();
    }

    assertThat(done.remove(3)).isEqualTo(OTHER);
    assertThat(done).isEqualTo(tasks);
  }
}
