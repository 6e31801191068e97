package fleetwarm.lab.stock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveHeapTest {
  @Test
  void histogram_countsWithoutItsFillers() {
    String histogram =
        """
        4711:
         num     #instances         #bytes  class name (module)
           1:            12        3000000  [Ljdk.internal.vm.FillerElement; (java.base@25)
           2:          9000        2000000  [B (java.base@25)
           3:           100         500000  com.example.Cart
        Total          9112        5500000
        """;

    assertThat(Jvm.liveMbIn(histogram)).isEqualTo(2.5);
  }

  @Test
  void refusal_isNoFigure() {
    assertThat(Jvm.liveMbIn("4711:\njava.io.IOException: No such process")).isNaN();
  }
}
