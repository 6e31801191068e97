package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An allocation that fails once clears dead references and is tried again. No guest can tell. */
public class FullHeapTest {
  private static final int PERIOD = 13;
  private static final ThreadLocal<int[]> ALLOCATIONS = ThreadLocal.withInitial(() -> new int[1]);

  @Test
  void generatedPrograms_whoseAllocationsKeepFailingOnce_agreeInEveryTier()
      throws ReflectiveOperationException {
    Patch askingEachTime = Patch.emptying("fleetwarm.runtime.exec.Quota", "grant");
    Patch failing =
        Patch.thenCalling(
            "fleetwarm.runtime.exec.Headroom", "require", FullHeapTest.class, "failNowAndThen");

    assertThat(
            new PatchedProduct(List.of(failing, askingEachTime))
                .failureOf(DifferentialTest.class, "check_moreProgramsUnderAFullAudit"))
        .isNull();
  }

  /** Spares a growing stack, which gets no second attempt, and arrays of many rows. */
  public static void failNowAndThen() {
    if (++ALLOCATIONS.get()[0] % PERIOD != 0) {
      return;
    }
    List<String> callers =
        StackWalker.getInstance()
            .walk(frames -> frames.limit(5).map(StackWalker.StackFrame::getMethodName).toList());
    if (!callers.contains("deepen")
        && callers.indexOf("newArrays") == callers.lastIndexOf("newArrays")) {
      throw new OutOfMemoryError("planted");
    }
  }
}
