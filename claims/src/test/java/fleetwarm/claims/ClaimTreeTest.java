package fleetwarm.claims;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Switches.On;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
    assertThat(inlining(3, 1, 4, 5).claimsByPart()).isEqualTo(inlining(3, 1, 4, 5).claimsByPart());
  }

  @Test
  void seal_sameCalleesInAnotherOrder_sharesTheirParts() {
    List<List<Claim<Switches>>> first = inlining(1, 2, 3, 4).claimsByPart();
    List<List<Claim<Switches>>> second = inlining(4, 9, 2, 1).claimsByPart();

    assertThat(second)
        .filteredOn(first::contains)
        .extracting(List::size)
        .containsOnly(100)
        .hasSize(3);
  }

  @Test
  void seal_randomNestingAndOpenCalls_putsEachClaimInOneBoundedPart() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      ClaimTree<Switches> tree = new ClaimTree<>();
      Set<Claim<Switches>> made = new HashSet<>();
      int depth = 0;
      int callOneIn = 2 << random.nextInt(9);
      for (int step = random.nextInt(3000); step > 0; step--) {
        if (random.nextInt(callOneIn) != 0) {
          On claim = new On(random.nextInt(5000), 0);
          made.add(claim);
          tree.add(claim);
        } else if (depth > 0 && random.nextInt(5) < 3) {
          depth--;
          tree.exit();
        } else {
          depth++;
          tree.enter();
        }
      }
      ClaimSet<Switches> set = tree.seal();

      assertThat(set.size()).isEqualTo(made.size());
      assertThat(made.equals(new HashSet<>(set.claims()))).isTrue();
      assertThat(set.claimsByPart()).allMatch(part -> !part.isEmpty() && part.size() <= 256);
    }
  }

  /** A routine that makes a claim before each callee. Each callee has five calls of 20 claims. */
  private static ClaimSet<Switches> inlining(int... callees) {
    ClaimTree<Switches> tree = new ClaimTree<>();
    for (int callee : callees) {
      tree.add(new On(callee, 1000 + callees[0]));
      tree.enter();
      for (int call = 0; call < 5; call++) {
        tree.enter();
        for (int i = 0; i < 20; i++) {
          tree.add(new On(callee, call * 20 + i));
        }
        tree.exit();
      }
      tree.exit();
    }
    return tree.seal();
  }
}
