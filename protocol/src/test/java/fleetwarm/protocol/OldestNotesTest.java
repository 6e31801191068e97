package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.NodeStatus.Build;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldestNotesTest {
  private static final Note NAME = new Note(Note.Kind.NAME, "main", 10);

  @Test
  void of_laterKinds_leavesThemOut() {
    Build build =
        build(
            NAME,
            new Note(Note.Kind.PROGRAM, "Shop", 0),
            Note.cannotSeed("main", "why", 9),
            Note.cannotSeed("other", "why", 11));

    assertThat(OldestNotes.of(List.of(build)).get(0).notes().notes()).containsExactly(NAME);
  }

  @Test
  void of_seederThatFailedUnderAReusedName_givesItTheName() {
    List<Build> builds = List.of(build(NAME), build(Note.cannotSeed("main", "why", 11)));

    assertThat(OldestNotes.of(builds).get(1).notes().namedAtS("main")).isEqualTo(11);
  }

  private static Build build(Note... notes) {
    return new Build(Samples.BUILD, 0, 0, 1, 0, 0, new BuildNotes(List.of(notes)));
  }
}
