package fleetwarm.protocol;

import fleetwarm.protocol.NodeStatus.Build;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts a status into the four kinds of note that the tools of every release can read. */
final class OldestNotes {
  private OldestNotes() {}

  static List<Build> of(List<Build> builds) {
    Map<String, Long> namedAtS = new HashMap<>();
    for (Build build : builds) {
      for (String name : build.notes().names()) {
        namedAtS.merge(name, build.notes().namedAtS(name), Math::max);
      }
    }
    return builds.stream().map(build -> build.with(of(build.notes(), namedAtS))).toList();
  }

  private static BuildNotes of(BuildNotes notes, Map<String, Long> namedAtS) {
    List<Note> kept = new ArrayList<>();
    for (Note note : notes.notes()) {
      if (note.kind().compareTo(Note.Kind.MINORITY) <= 0) {
        kept.add(note);
      } else if (note.kind() == Note.Kind.CANNOT_SEED
          && note.number() > namedAtS.getOrDefault(note.subject(), Long.MAX_VALUE)) {
        // The failed seeder takes the name, or an old await would pass for the build before it.
        kept.add(new Note(Note.Kind.NAME, note.subject(), note.number()));
      }
    }
    return new BuildNotes(kept);
  }
}
