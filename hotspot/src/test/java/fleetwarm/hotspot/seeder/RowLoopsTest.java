package fleetwarm.hotspot.seeder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.record.VmRecord;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On this JVM's own C1, whose profiles have two rows. */
final class RowLoopsTest {
  @AutoClose("release")
  private final Vm vm = new Vm(new Loaders());

  @Test
  @Timeout(300)
  void storeCastAndCall_eachCountTheirReceivers() throws InterruptedException {
    Number[] numbers = {1, 2L, 1, 3.0, 1, 2L};
    VmMethod use =
        requireNonNull(
            vm.classOf(RowLoopsTest.class)
                .method("use", "([Ljava/lang/Object;Ljava/lang/Object;)I"));
    RowLoops.install();
    while (MethodState.of(use).level() != Jit.PROFILING) {
      VmCompilers.compile(use, Jit.PROFILING);
      Thread.sleep(10);
    }

    int sum = 0;
    for (Number number : numbers) {
      sum += use(new Number[1], number);
    }

    assertThat(sum).isEqualTo(10);
    long code = Raw.word(use.address + VmMethod.CODE);
    assertThat(Raw.bytes(code, Raw.i4(code + Header.SIZE)))
        .as("the loop's first instruction")
        .containsSequence(0x41, 0xBA, 0, 0, 0, 0);
    List<List<Long>> rows = new ArrayList<>();
    for (VmRecord at = requireNonNull(VmProfile.of(use)).records(); at.next(); ) {
      if (at.rows() > 0) {
        rows.add(
            List.of(
                at.receiver(0),
                (long) at.receiverCount(0),
                at.receiver(1),
                (long) at.receiverCount(1)));
      }
    }
    assertThat(rows)
        .hasSize(3)
        .containsOnly(
            List.of(VmClass.addressOf(Integer.class), 3L, VmClass.addressOf(Long.class), 2L));
  }

  private static int use(Object[] array, Object number) {
    array[0] = number;
    return ((Number) number).intValue();
  }
}
