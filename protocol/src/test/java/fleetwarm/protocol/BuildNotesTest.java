package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuildNotesTest {
  @Test
  void change_afterOneThatOnlyAMinorityHas_outbidsIt() {
    for (int seen = 0; seen < 4; seen++) {
      BuildNotes before = new BuildNotes(List.of(new Note(Note.Kind.PIN, "", seen)));
      for (Note failed : List.of(before.pin(), before.unpin(7))) {
        BuildNotes majority = with(before, BuildNotes.change(failed).get(0));
        BuildNotes all = with(majority, failed);

        assertThat(majority.pinned()).isEqualTo(before.pinned());
        assertThat(with(all, majority.pin()).pinned()).isTrue();
        assertThat(with(all, majority.unpin(7)).pinned()).isFalse();
      }
    }
  }

  @Test
  void runs_othersFillTheList_keepAFailedCohort() {
    Run failed = new Run("pay-1", "east", 1, "7", "", Run.State.FAILED, "its script failed");
    List<Note> notes = new ArrayList<>(List.of(failed.note()));
    for (int turn = 2; turn < 100; turn++) {
      notes.add(new Run("pay-1", "west", turn, "" + turn, "", Run.State.SEEDED, "--batch").note());
    }

    assertThat(new BuildNotes(notes).runs("pay-1")).hasSize(64).contains(failed);
  }

  private static BuildNotes with(BuildNotes notes, Note more) {
    return notes.and(new BuildNotes(List.of(more)));
  }

  @Test
  void read_kindOfALaterRelease_isLeftOut() {
    ByteWriter out = new ByteWriter().unsigned(2);
    out.unsigned(Note.Kind.values().length).string("new").unsigned(1);
    out.unsigned(Note.Kind.NAME.ordinal()).string("v1").unsigned(5);

    assertThat(BuildNotes.read(new ByteReader(out.toByteArray())).notes())
        .containsExactly(new Note(Note.Kind.NAME, "v1", 5));
  }
}
