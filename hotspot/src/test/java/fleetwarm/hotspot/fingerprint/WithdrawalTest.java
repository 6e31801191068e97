package fleetwarm.hotspot.fingerprint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WithdrawalTest {
  @Test
  void binds_aJvmThatDeclaresTheSameOrNothing() {
    String routine = declaring("plugins").routine();

    assertThat(routine).doesNotContain("plugins");
    assertThat(declaring("plugins").binds(routine)).isTrue();
    assertThat(declaring().binds(routine)).isTrue();
    assertThat(declaring("plugins", "work").binds(routine)).isFalse();
  }

  @Test
  void binds_isFalseForAnyOtherRoutine() {
    assertThat(declaring().binds("heat map")).isFalse();
    assertThat(declaring().binds("withdrawal.Fee.of(I)I in app")).isFalse();
  }

  private static Withdrawal declaring(String... plugins) {
    return new Withdrawal(
        new Declared(List.of(), Stream.of(plugins).map(File::new).toList(), List.of()));
  }
}
