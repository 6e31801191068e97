package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.Disk;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.SegmentWriter.Effort;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class ChainWriterTest {
  private static final BuildId BUILD = new BuildId(Hash.of(new byte[] {1}), 0);

  @TempDir Path folder;

  private final BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
  private final Queue<SubstituteLoggingEvent> warnings = new ArrayDeque<>();
  private Store store;
  private boolean retiresAfterARead;

  /** The disk drops a retired build a moment before the shelf hears of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void write_chunkIsGone_warnsUnlessTheBuildWasJustRetired(boolean retired) throws Exception {
    try (RocksDisk disk =
            new RocksDisk(folder.resolve("data"), replicaThread::add, line -> {}, new Waits());
        Spool spool =
            new Spool(folder, Quotas.STANDARD, 4_096, disk::freeBytes, () -> 0, disk.waits())) {
      store = new Store(watched(disk));
      Chunk code = Chunk.of(new byte[] {2});
      Entry entry = Entry.of(new Label(BUILD.fingerprint(), "r", "", 1, 1), code.hash(), List.of());
      if (retired) {
        store.putChunk(BUILD, code);
      }
      store.putEntries(BUILD, List.of(entry));
      store.flush();
      replicaThread.take().run();
      Resources room = new Resources(Quotas.STANDARD, Budgets.STANDARD, spool);
      Logger log = new EventRecordingLogger(new SubstituteLogger("", warnings, false), warnings);
      ServingContext context =
          new ServingContext(store.shelf(), null, null, null, null, null, room, () -> 0, log);

      retiresAfterARead = retired;
      assertThat(
              new ChainWriter(context, BUILD).write(List.of(entry.name()).iterator(), Effort.FULL))
          .isEmpty();
      assertThat(warnings).hasSize(retired ? 0 : 1);
    }
  }

  private Disk watched(Disk disk) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          if (retiresAfterARead) {
            retiresAfterARead = false;
            store.raiseEpoch(new BuildId(BUILD.fingerprint(), 1));
            store.flush();
            var unused = replicaThread.take();
          }
          return result;
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }
}
