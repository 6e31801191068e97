package fleetwarm.hotspot.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ChildTest {
  private static int statusOf(String script) throws IOException, InterruptedException {
    Child child = Child.beside(List.of("/bin/sh", "-c", script), List.of());
    int status;
    while ((status = child.status()) == Child.RUNNING) {
      Thread.sleep(1);
    }
    return status;
  }

  @Test
  void beside_whileTheServiceOpensFiles_inheritsNone() throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    var service = CompletableFuture.runAsync(() -> openAndClose(isOver));
    List<Integer> inherited = new ArrayList<>();
    try {
      for (int i = 0; i < 50; i++) {
        inherited.add(statusOf("ls -l /proc/$$/fd | grep -c /dev/zero"));
      }
    } finally {
      isOver.set(true);
      service.get();
    }

    assertThat(inherited).containsOnly(0);
  }

  private static void openAndClose(AtomicBoolean isOver) {
    Deque<FileInputStream> open = new ArrayDeque<>();
    try {
      while (!isOver.get()) {
        while (open.size() < 200) {
          open.push(new FileInputStream("/dev/zero"));
        }
        while (!open.isEmpty()) {
          open.pop().close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void beside_anyCommand_leadsItsGroupAndTakesSignals() throws Exception {
    assertThat(statusOf("kill -s TERM -- -$$; exit 3")).isEqualTo(128 + 15);
  }

  @Test
  void beside_missingProgram_saysWhy() {
    assertThatThrownBy(() -> Child.beside(List.of("/no/such/program"), List.of()))
        .isInstanceOf(IOException.class)
        .hasMessage("No such file or directory");
  }
}
