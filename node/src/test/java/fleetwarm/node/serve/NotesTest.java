package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Scope;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotesTest {
  private static final Hash BUILD = Hash.of(new byte[] {1});

  private final BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
  private RocksDisk disk;
  private Store store;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    disk = new RocksDisk(folder, replicaThread::add, line -> {}, new Waits());
    store = new Store(disk);
  }

  @AfterEach
  void close() throws Exception {
    disk.close();
  }

  @Test
  void check_notesThatNoClientWrites_areRefused() {
    for (Note note :
        List.of(
            new Note(Note.Kind.SEEDED, "x".repeat(513), 100),
            new Note(Note.Kind.NAME, "two\nlines", 1),
            new Note(Note.Kind.RUN, "no run", 1),
            new Note(Note.Kind.ATTACHED, "no fingerprint", 1),
            new Note(Note.Kind.PROGRAM, "Main", 1),
            new Note(Note.Kind.PIN, "text", 1),
            new Note(Note.Kind.REVOKED, "7", 2),
            new Note(Note.Kind.REVOKED, "", Long.MAX_VALUE))) {
      assertThatThrownBy(() -> check(note))
          .as("%s", note.kind())
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void status_badNotesThatAnEarlierReleaseStored_leaveTheBuildUsable() throws Exception {
    save(
        BUILD,
        List.of(
            new Note(Note.Kind.NAME, "x".repeat(1 << 20), 2),
            new Note(Note.Kind.NAME, "v1", 1),
            new Note(Note.Kind.PIN, "", Long.MAX_VALUE)));
    assertThat(notes().names()).containsExactly("v1");
    assertThat(notes().pinned()).isTrue();

    List<Note> unpin = BuildNotes.change(notes().unpin(7));
    unpin.forEach(this::check);
    save(BUILD, unpin);
    assertThat(notes().pinned()).isFalse();
  }

  @Test
  void select_oneServiceHasTooManyNotes_leavesOutOnlyItsBuilds() throws Exception {
    Scope shop = FleetKey.generate().forService("shop").scope();
    List<Note> runs =
        IntStream.range(0, 50)
            .mapToObj(
                i ->
                    new Run("v1", "", i, "" + i, "p".repeat(400), Run.State.FAILED, "d".repeat(400))
                        .note())
            .toList();
    for (int i = 0; i < 100; i++) {
      save(shop.place(Hash.of(new byte[] {(byte) i})), runs);
    }
    save(BUILD, runs);

    List<BuildRecord> shown =
        new BuildRecords(store.shelf()).select(List.copyOf(store.shelf().builds()));

    assertThat(shown)
        .extracting(BuildRecord::held)
        .hasSizeBetween(2, 99)
        .contains(store.shelf().build(BUILD));
  }

  private BuildNotes notes() {
    return new BuildRecords(store.shelf()).of(store.shelf().build(BUILD)).notes();
  }

  private void check(Note note) {
    NoteCheck.check(
        new Request.Publish(BUILD, 0, List.of(note.entry(BUILD, "")), List.of(note.chunk())),
        store);
  }

  private void save(Hash fingerprint, List<Note> notes) throws InterruptedException {
    BuildId build = new BuildId(fingerprint, 0);
    notes.forEach(note -> store.putChunk(build, note.chunk()));
    store.putEntries(build, notes.stream().map(note -> note.entry(fingerprint, "")).toList());
    AtomicBoolean isDurable = new AtomicBoolean();
    store.whenDurable(() -> isDurable.set(true));
    while (!isDurable.get()) {
      replicaThread.take().run();
    }
  }
}
