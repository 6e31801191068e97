package fleetwarm.hotspot.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class NativeTest {
  private static final int MINCORE = 27;
  private static final int GETPID = 39;

  @Test
  void syscall_allowedBySystemd_isMade() {
    assertThat(Native.syscall(GETPID, 0, 0, 0, 0, 0, 0)).isEqualTo(ProcessHandle.current().pid());
  }

  @Test
  void syscall_forbiddenBySystemd_failsEvenWithoutAFilter() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Native.syscall(MINCORE, 0, 0, 0, 0, 0, 0))
        .withMessageContaining("system call 27");
  }
}
