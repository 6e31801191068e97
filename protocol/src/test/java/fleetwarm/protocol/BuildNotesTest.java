package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuildNotesTest {
  @Test
  void pin_afterAnUnpinWhoseLastNoteOnlyAMinorityHas_counts() {
    for (int seen = 0; seen < 4; seen++) {
      BuildNotes before = new BuildNotes(List.of(new Note(Note.Kind.PIN, "", seen)));
      List<Note> unpin = before.unpin(7);
      BuildNotes majority = new BuildNotes(unpin.subList(0, unpin.size() - 1));
      BuildNotes all = before.and(new BuildNotes(unpin));
      // A majority has the number before any even one.
      BuildNotes known = seen == 2 ? new BuildNotes(List.of(BuildNotes.NONE.pin())) : majority;

      assertThat(all.pinned()).isFalse();
      assertThat(all.and(new BuildNotes(List.of(known.pin()))).pinned()).isTrue();
    }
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
