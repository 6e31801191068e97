package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.store.Listing;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RankingTest {
  private final Tallies tallies = new Tallies(null);
  private final List<Listing> routine = new ArrayList<>();
  private long reseedArrival = -1;

  @Test
  void choose_noReports_leavesOtherCohortsOut() {
    publish(1, "theirs", 9);
    publish(2, "ours", 1);
    assertThat(chosen()).containsExactly(2L);
  }

  @Test
  void choose_cohortHasNoVariant_takesThoseOfOthers() {
    publish(1, "theirs", 1);
    assertThat(chosen()).containsExactly(1L);
  }

  @Test
  void choose_manyOddVariantsCameFirst_keepsAPlaceForTheNewest() {
    for (int odd = 100; odd < 150; odd++) {
      publish(odd, "ours", 20);
    }
    publish(1, "ours", 1);
    assertThat(chosen()).hasSize(3).endsWith(1L);
    chosen().forEach(variant -> report(variant, variant == 1, 1));
    assertThat(chosen()).hasSize(4).startsWith(1L);
  }

  @Test
  void choose_everyoneInstallsTheBest_shipsItAlone() {
    publish(2, "ours", 5);
    publish(1, "ours", 1);
    publish(2, "ours", 1);
    report(1, true, 5);
    assertThat(chosen()).containsExactly(1L);
  }

  @Test
  void choose_laterVariantOfATrustedOne_shipsUntilItHasTakenOver() {
    publish(1, "ours", 1);
    report(1, true, 3);
    publish(2, "ours", 1);
    publish(3, "ours", 1);
    assertThat(chosen()).containsExactly(1L, 3L);
    report(3, true, 4);
    assertThat(chosen()).containsExactly(3L);
  }

  @Test
  void choose_laterVariantIsRejected_shipsTheTrustedOneAlone() {
    publish(1, "ours", 1);
    publish(2, "ours", 5);
    report(1, true, 5);
    report(2, false, 1);
    assertThat(chosen()).containsExactly(1L);
  }

  @Test
  void choose_twoKindsOfInstance_shipsAVariantForEach() {
    publish(1, "ours", 1);
    publish(2, "ours", 1);
    report(1, true, 14);
    report(1, false, 6);
    report(2, true, 6);
    report(2, false, 14);
    assertThat(chosen()).containsExactly(1L, 2L);
  }

  @Test
  void choose_fleetChanges_forgetsOldInstalls() {
    publish(1, "ours", 1);
    publish(2, "ours", 1);
    report(1, true, 10_000);
    report(1, false, 40);
    assertThat(chosen()).startsWith(2L);
  }

  @Test
  void choose_seededAgain_putsTheNewCodeBeforeTheTrusted() {
    publish(1, "ours", 2);
    report(1, true, 1_000);
    reseedArrival = routine.size() - 1;
    publish(2, "theirs", 1);
    assertThat(chosen()).containsExactly(1L);
    publish(3, "ours", 1);
    assertThat(chosen()).startsWith(3L);
    report(3, true, 3);
    assertThat(chosen()).containsExactly(3L);
  }

  @Test
  void tallies_savedAndLoaded_areTheSame() {
    report(-7, true, 3);
    report(-7, false, 2);
    assertThat(new Tallies(tallies.encode()).of(-7)).isEqualTo(new Tallies.Tally(3, 2));
  }

  @Test
  void tallies_moreVariantsThanEntries_keepTheLatest() {
    for (long variant = 0; variant < 100; variant++) {
      tallies.add(List.of(new Outcome(variant, true), new Outcome(-1, true)), /* entries= */ 2);
    }
    assertThat(tallies.of(98)).isEqualTo(Tallies.Tally.NONE);
    assertThat(tallies.of(99).installs()).isOne();
    assertThat(tallies.of(-1).installs()).isGreaterThan(30);
  }

  private void publish(long variant, String cohort, int publishers) {
    for (int i = 0; i < publishers; i++) {
      Hash name = Hash.of(new byte[] {(byte) variant, (byte) i});
      routine.add(new Listing(name, variant, cohort, 1, routine.size()));
    }
  }

  private void report(long variant, boolean installed, int times) {
    tallies.add(Collections.nCopies(times, new Outcome(variant, installed)), /* entries= */ 1_000);
  }

  private List<Long> chosen() {
    return new Ranking("ours", tallies, reseedArrival)
        .choose(routine).stream().map(variant -> variant.first().variant()).toList();
  }
}
