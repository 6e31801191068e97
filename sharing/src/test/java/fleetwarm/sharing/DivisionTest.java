package fleetwarm.sharing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DivisionTest {
  private final Division own = pastItsFirstEntries(new Division("retail", /* divides= */ true));
  private final long ofTwin = new Division("retail", /* divides= */ true).hotness(7);
  private final long ofOtherMix = new Division("travel", /* divides= */ true).hotness(7);

  private static Division pastItsFirstEntries(Division division) {
    for (int i = 0; i < Division.ALWAYS_PUBLISHED; i++) {
      division.countPublished();
    }
    return division;
  }

  @Test
  void next_onceAnotherHasPublished_spreadsOverTheQueue() {
    Division divided = new Division("", /* divides= */ true);
    assertThat(IntStream.generate(() -> divided.next(3)).limit(1000)).containsOnly(0);

    divided.saw("r", 1);

    assertThat(IntStream.generate(() -> divided.next(3)).limit(1000)).containsOnly(0, 1, 2);
  }

  @Test
  void isWanted_hotCode_unlessItsOwnCohortHasPublishedSinceThePack() {
    own.saw("old", ofTwin);
    own.packEnds();
    own.saw("twin's", ofTwin);
    own.saw("other's", ofOtherMix);

    assertThat(own.isWanted("twin's", /* anyCodeWillDo= */ false)).isFalse();
    assertThat(own.isWanted("other's", /* anyCodeWillDo= */ false)).isTrue();
    assertThat(own.isWanted("old", /* anyCodeWillDo= */ false)).isTrue();
  }

  @Test
  void isWanted_byASuccessor_unlessItsPackHasSoundCodeOfItsCohortAndRound() {
    Division lost = new Division("retail", 5, /* goesOn= */ false);
    Division successor = pastItsFirstEntries(new Division("retail", 5, /* goesOn= */ true));
    successor.saw("saved", lost.hotness(7));
    lost.disown();
    successor.saw("of a boot", lost.hotness(8));
    successor.saw("of the first round", ofTwin);
    successor.saw("other's", new Division("travel", 5, /* goesOn= */ false).hotness(7));
    successor.packEnds();

    assertThat(List.of("saved", "of a boot", "of the first round", "other's"))
        .filteredOn(routine -> !successor.isWanted(routine, /* anyCodeWillDo= */ false))
        .containsExactly("saved");
  }

  @Test
  void isWanted_lukewarmCode_unlessAnybodyHasPublishedSinceTheRetire() {
    own.saw("old", ofOtherMix);
    assertThat(own.isWanted("old", /* anyCodeWillDo= */ true)).isFalse();
    own.forget();
    assertThat(own.isWanted("old", /* anyCodeWillDo= */ true)).isTrue();
  }

  @Test
  void isWanted_firstEntriesOrASeederByHand_always() {
    Division young = new Division("retail", /* divides= */ true);
    Division byHand = pastItsFirstEntries(new Division("retail", /* divides= */ false));
    young.saw("a", ofTwin);
    byHand.saw("a", ofTwin);

    assertThat(young.isWanted("a", /* anyCodeWillDo= */ true)).isTrue();
    assertThat(byHand.isWanted("a", /* anyCodeWillDo= */ true)).isTrue();
  }

  @Test
  void hotness_anyCohort_keepsTheOrderOfPlaces() {
    assertThat(own.hotness(0)).isLessThan(Integer.MAX_VALUE);
    assertThat(ofOtherMix).isStrictlyBetween(own.hotness(8), own.hotness(6));
    assertThat(own.hotness(Integer.MAX_VALUE)).isNotNegative();
  }
}
