package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Run;
import java.util.List;
import java.util.stream.Stream;

/** Keeps out the notes that no client of any release writes. It belongs to the replica thread. */
final class NoteCheck {
  private static final int MOST_IN_A_PUBLISH = 128;

  /** A node that is behind may have missed so many changes of a latch. */
  private static final long LONGEST_STEP = 1 << 16;

  private NoteCheck() {}

  /** Throws {@link MalformedException}. The store must not change until it takes the publish. */
  static void check(Request.Publish publish, Store store) {
    if (Revocation.isAllOf(publish)) {
      return;
    }
    List<Entry> notes = publish.entries().stream().filter(Note::isNote).toList();
    if (notes.size() > MOST_IN_A_PUBLISH) {
      throw new MalformedException("a publish may have " + MOST_IN_A_PUBLISH + " notes at most");
    }
    BuildId build = store.build(publish.fingerprint()).id();
    for (Entry entry : notes) {
      // No node reads a kind that it does not know, and every quota counts it.
      Note.Kind kind = Note.Kind.of(entry.label().routine());
      if (kind != null) {
        checkLabel(kind, entry, build, store.shelf());
        byte[] text = store.codeOf(entry, publish);
        if (text != null) { // Without it nothing is stored.
          checkText(kind, text);
        }
      }
    }
  }

  private static void checkLabel(Note.Kind kind, Entry entry, BuildId build, Shelf shelf) {
    Label label = entry.label();
    require(!kind.isDerived(), kind, "is written only by nodes");
    require(
        entry.parts().isEmpty() && label.publisher() == 0,
        kind,
        "has neither parts nor a publisher");
    if (Latches.isNumbered(kind)) {
      // A tool of an earlier release lifts with an even number, for which it first takes a ticket.
      if ((kind == Note.Kind.REVOKED && label.hotness() % 2 == 0)
          || (kind == Note.Kind.TICKET
              && label.hotness() > Revocation.NUMBER
              && Latches.highest(shelf, build, Note.Kind.REVOKED) == Revocation.NUMBER)) {
        throw new MalformedException(Revocation.IS_FINAL);
      }
      long known =
          Stream.of(Note.Kind.values())
              .filter(Latches::isNumbered)
              .mapToLong(each -> Latches.highest(shelf, build, each))
              .filter(number -> number != Revocation.NUMBER)
              .max()
              .orElse(0);
      long most = Math.min(known + LONGEST_STEP, Revocation.NUMBER - 1);
      require(label.hotness() <= most, kind, "has a number of at most " + most + " in this build");
      require(label.cohort().isEmpty(), kind, "has no cohort");
      // The replica checks the text of a note that clears a pin.
      boolean clears = kind.isLatch() && label.hotness() % 2 == 0;
      require(clears || entry.code().equals(Chunk.of(new byte[0]).hash()), kind, "has no text");
    }
  }

  private static void checkText(Note.Kind kind, byte[] bytes) {
    require(bytes.length <= kind.mostBytes(), kind, "has at most " + kind.mostBytes() + " bytes");
    if (kind == Note.Kind.NAME) {
      try {
        Label.checkBuildName(new String(bytes, UTF_8));
      } catch (IllegalArgumentException e) {
        throw new MalformedException(String.valueOf(e.getMessage()));
      }
    } else if (kind == Note.Kind.RUN) {
      require(Run.of(new Note(kind, new String(bytes, UTF_8), 0)) != null, kind, "tells of a run");
    } else if (kind == Note.Kind.ATTACHED) {
      require(new String(bytes, UTF_8).matches("[0-9a-f]{64}"), kind, "holds a fingerprint");
    }
  }

  private static void require(boolean holds, Note.Kind kind, String rule) {
    if (!holds) {
      throw new MalformedException("a note of the kind " + kind + " " + rule);
    }
  }
}
