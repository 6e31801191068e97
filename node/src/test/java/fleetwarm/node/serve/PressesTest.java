package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PressesTest {
  private final Presses presses = new Presses();
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private final List<String> written = new ArrayList<>();

  @Test
  void largePack_behindThousandsOfOthers_getsEveryOtherTurn() {
    for (int i = 0; i < 3_000; i++) {
      String name = "other " + i;
      presses.begin(() -> written.add(name), thread::add);
    }
    presses.begin(() -> writeLarge(3), thread::add);
    assertThat(presses.areAwaited()).isTrue();

    while (!thread.isEmpty()) {
      thread.remove().run();
    }

    assertThat(written)
        .hasSize(3_003)
        .startsWith("large", "large", "other 2999", "large", "other 2998");
    assertThat(presses.areAwaited()).isFalse();
  }

  private void writeLarge(int slices) {
    written.add("large");
    if (slices > 1) {
      presses.goOn(() -> writeLarge(slices - 1), thread::add);
    }
  }
}
