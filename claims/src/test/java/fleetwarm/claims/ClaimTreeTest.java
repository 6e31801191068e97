package fleetwarm.claims;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Switches.On;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimTreeTest {
  @Test
  void seal_repeatedClaims_keepsEachOnce() {
    ClaimTree<Switches> tree = new ClaimTree<>();
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 5000; i++) {
        tree.add(new On(i, i));
      }
    }
    ClaimSet<Switches> set = tree.seal();

    assertThat(set.size()).isEqualTo(5000);
    assertThat(set.claims()).hasSize(5000).doesNotHaveDuplicates();
    assertThat(set.parts().stream().flatMap(List::stream).toArray())
        .isEqualTo(set.claims().stream().map(Claim::encoded).toArray());
  }

  @Test
  void seal_equalInputs_givesEqualParts() {
    assertThat(range(0, 4000).claimsByPart()).isEqualTo(range(0, 4000).claimsByPart());
  }

  @Test
  void seal_mostlyEqualInputs_sharesMostParts() {
    List<List<Claim<Switches>>> first = range(0, 4000).claimsByPart();
    List<List<Claim<Switches>>> second = range(7, 4013).claimsByPart();

    assertThat(second.stream().filter(first::contains).mapToInt(List::size).sum())
        .isGreaterThan(3200);
  }

  private static ClaimSet<Switches> range(int from, int to) {
    return Switches.setOf(IntStream.range(from, to).toArray());
  }
}
