package fleetwarm.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.LogRecord;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Revocation;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastingRevocationsTest {
  private static final Hash BUILD = Hash.of(new byte[] {1});
  private static final BuildId FIRST = new BuildId(BUILD, 0);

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
  void peersLog_namesItInAnEpochThatHasEnded_revokesThePresentOne() throws Exception {
    store.raiseEpoch(new BuildId(BUILD, 2));
    LogRecord record = new LogRecord(FIRST, List.of(Revocation.entryOf(BUILD).name()));

    new Backlog(store)
        .add(new LogPage(List.of(record), new Position(1, 1), false), null, new Random(0));

    assertThat(storedNumber()).isEqualTo(Revocation.NUMBER);
  }

  @Test
  void retire_afterAnEarlierReleasesLateRevocation_leavesItRevoked() throws Exception {
    save(new Note(Note.Kind.TICKET, "", 0), "late revocation");
    save(new Note(Note.Kind.REVOKED, "", 3), "");

    store.raiseEpoch(new BuildId(BUILD, 1));

    assertThat(storedNumber()).isOne();
  }

  @Test
  void retire_afterThatWasLifted_doesNotReviveIt() throws Exception {
    save(new Note(Note.Kind.TICKET, "", 0), "late revocation");
    save(new Note(Note.Kind.REVOKED, "", 3), "");
    save(new Note(Note.Kind.REVOKED, "7", 4), "");

    store.raiseEpoch(new BuildId(BUILD, 1));

    assertThat(storedNumber()).isZero();
  }

  private void save(Note note, String cohort) throws InterruptedException {
    store.putChunk(FIRST, note.chunk());
    store.putEntries(FIRST, List.of(note.entry(BUILD, cohort)));
    commit();
  }

  private long storedNumber() throws InterruptedException {
    commit();
    return Latches.highest(store.shelf(), store.build(BUILD).id(), Note.Kind.REVOKED);
  }

  private void commit() throws InterruptedException {
    AtomicBoolean isDurable = new AtomicBoolean();
    store.whenDurable(() -> isDurable.set(true));
    while (!isDurable.get()) {
      replicaThread.take().run();
    }
  }
}
