package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Savings.Estimate;
import fleetwarm.protocol.Savings.Figures;
import fleetwarm.protocol.Traits;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SavingsCommandTest {
  private final List<Build> builds = new ArrayList<>();
  private final Map<Hash, Savings.Build> measured = new HashMap<>();

  @Test
  void printTotals_releaseOfSeveralBuilds_addsUpItsOwnGainsAndLosses() {
    add("pay-1", "good", saving(4));
    add("pay-1", "good", saving(-1.5));
    add("pay-1", "good", null);
    add("pay-1", "other", saving(100));
    add("shop-1", "good", saving(200));

    assertThat(totals())
        .containsExactly("pay-1: 2 of its 3 builds are measured", "Cores saved by those 2.5");
  }

  @Test
  void printTotals_noBuildHasFigures_givesNoSum() {
    add("pay-1", "good", null);
    add("pay-1", "good", null);

    assertThat(totals()).containsExactly("pay-1: 0 of its 2 builds are measured");
  }

  private static Figures saving(double cores) {
    Estimate one = new Estimate(1, 1, 1);
    return new Figures(false, one, one, 7, 7, 7, 7, new Estimate(cores, cores - 1, cores + 1));
  }

  private void add(String name, String code, @Nullable Figures figures) {
    Hash fingerprint = Hash.of(new byte[] {(byte) builds.size()});
    String release = Traits.of(Map.of(Traits.CODE, code, Traits.NAME, name)).release();
    List<Note> notes =
        List.of(new Note(Note.Kind.NAME, name, 1), new Note(Note.Kind.CODE, release, 1));
    builds.add(new Build(fingerprint, 0, 1, 1, 0, 0, new BuildNotes(notes)));
    measured.put(fingerprint, new Savings.Build(fingerprint, 5, 0, 5, 0, figures));
  }

  private List<String> totals() {
    StringWriter text = new StringWriter();
    SavingsCommand.printTotals(builds, measured, new PrintWriter(text));
    return text.toString().lines().map(line -> line.strip().replaceAll(" +", " ")).toList();
  }
}
