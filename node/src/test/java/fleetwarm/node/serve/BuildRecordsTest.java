package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Traits;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildRecordsTest {
  private static final Hash UNSEEDED = fingerprint(-1);

  private final BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
  private RocksDisk disk;
  private Store store;
  private BuildRecords records;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    disk = new RocksDisk(folder, replicaThread::add, line -> {}, new Waits());
    store = new Store(disk);
    records = new BuildRecords(store.shelf());
  }

  @AfterEach
  void close() throws Exception {
    disk.close();
  }

  /** What a request allocates shows its work, whatever else the machine does. */
  @Test
  void nearest_besideTwentyTimesTheBuilds_costsNoMore() throws Exception {
    seed(0, 100, "Other");
    long few = bytesOfAQuestion();
    seed(100, 2_000, "Other");

    assertThat(bytesOfAQuestion()).isLessThan(2 * few);
  }

  @Test
  void nearest_manyOtherProgramsCameLater_isOfItsOwnProgram() throws Exception {
    seed(0, 1, "Pay");
    seed(1, 200, "Other");

    assertThat(nearest(traits("Pay", -1))).isEqualTo(fingerprint(0));
  }

  @Test
  void nearest_manyReleasesOfItsProgramCameLater_isOfItsOwnRelease() throws Exception {
    seed(0, 200, "Launcher");

    assertThat(nearest(traits("Launcher", 7))).isEqualTo(fingerprint(7));
  }

  @Test
  void nearest_isRetired_makesWayForTheNext() throws Exception {
    seed(0, 2, "Pay");
    assertThat(nearest(traits("Pay", 1))).isEqualTo(fingerprint(1));
    store.raiseEpoch(new BuildId(fingerprint(1), 1));
    commit();

    assertThat(nearest(traits("Pay", 1))).isEqualTo(fingerprint(0));
  }

  private long bytesOfAQuestion() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Traits traits = traits("Other", -1);
    assertThat(nearest(traits)).isNotEqualTo(UNSEEDED); // The first reads what has changed.
    long before = threads.getCurrentThreadAllocatedBytes();
    nearest(traits);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private Hash nearest(Traits traits) {
    return records.nearest(new Request.Nearest(UNSEEDED, traits)).fingerprint();
  }

  private void seed(int first, int end, String program) throws InterruptedException {
    Chunk code = Chunk.of(new byte[1]);
    for (int number = first; number < end; number++) {
      Hash fingerprint = fingerprint(number);
      BuildId build = new BuildId(fingerprint, 0);
      Note note = new Note(Note.Kind.TRAITS, traits(program, number).text(), 0);
      store.putChunk(build, code);
      store.putChunk(build, note.chunk());
      Entry entry = Entry.of(new Label(fingerprint, "r", "", 1, 1), code.hash(), List.of());
      store.putEntries(build, List.of(entry, note.entry(fingerprint, "")));
    }
    commit();
  }

  private void commit() throws InterruptedException {
    AtomicBoolean isDurable = new AtomicBoolean();
    store.whenDurable(() -> isDurable.set(true));
    while (!isDurable.get()) {
      replicaThread.take().run();
    }
  }

  private static Traits traits(String program, int code) {
    return Traits.parse(
        Traits.MAIN_CLASS + "\t" + program + "\n" + Traits.CODE + "\t" + code + "\nheap\t1g");
  }

  private static Hash fingerprint(int number) {
    return Hash.of(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }
}
