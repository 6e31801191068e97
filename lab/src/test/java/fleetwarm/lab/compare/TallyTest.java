package fleetwarm.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TallyTest {
  @Test
  void missing_inALaterCommand_leavesOutWhatWasKept(@TempDir Path folder) throws Exception {
    try (var scratch = new Scratch()) {
      open(folder, scratch, "^$").add("new", 2, Step.FLOOR, 1.5);

      Tally later = open(folder, scratch, "^$");

      assertThat(later.missing("new", 2, Step.FLOOR, 3)).isEqualTo(2);
      assertThat(later.missing("new", 1, Step.FLOOR, 3)).isEqualTo(3);
      assertThat(later.missing("old", 2, Step.FLOOR, 3)).isEqualTo(3);
      assertThat(later.median("new", Step.FLOOR)).isEqualTo(1.5);
    }
  }

  @Test
  void lacks_aSkippedStep_isFalse(@TempDir Path folder) throws Exception {
    try (var scratch = new Scratch()) {
      Tally tally = open(folder, scratch, "old 2|shop .* start");

      assertThat(tally.lacks("old", 1, Step.SEED)).isTrue();
      assertThat(tally.lacks("old", 2, Step.SEED)).isFalse();
      assertThat(tally.lacks("new", 1, Step.START)).isFalse();
    }
  }

  @Test
  void hasFailed_isKeptUnlessTheCommandHadEnded(@TempDir Path folder) throws Exception {
    Tally first;
    try (var scratch = new Scratch()) {
      first = open(folder, scratch, "^$");
      first.add("old", 0, Step.FAILURE, Double.NaN);
    }
    first.add("new", 0, Step.FAILURE, Double.NaN);

    try (var scratch = new Scratch()) {
      assertThat(open(folder, scratch, "^$").hasFailed("old")).isTrue();
      assertThat(open(folder, scratch, "^$").hasFailed("new")).isFalse();
    }
  }

  private static Tally open(Path folder, Scratch scratch, String skipped) throws IOException {
    return new Tally("shop small", new Logbook(folder, scratch), Pattern.compile(skipped));
  }
}
