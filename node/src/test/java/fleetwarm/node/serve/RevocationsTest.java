package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationsTest {
  private static final BuildId BUILD = new BuildId(Hash.of(new byte[] {1}), 0);
  private static final Answer.Segments HEAD = new Answer.Segments(new byte[0], 1, 1, List.of());
  private static final Stretch NOTHING = new Stretch(List.of(), List.of(), () -> {});

  private final BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();

  @Test
  void sendOf_codeThatWasChosenBeforeAPurge_neverLeaves(@TempDir Path folder) throws Exception {
    try (RocksDisk disk = new RocksDisk(folder, replicaThread::add, line -> {}, new Waits())) {
      Store store = new Store(disk);
      save(store, new Note(Note.Kind.NAME, "shop", 1));
      assertThat(endOfAPoll(store)).containsExactly("send");
      save(store, new Note(Note.Kind.REVOKED, "", 1));
      assertThat(endOfAPoll(store)).containsExactly("answer");

      store.raiseEpoch(new BuildId(BUILD.fingerprint(), 1));
      store.flush();
      while (store.shelf().build(BUILD.fingerprint()).id().equals(BUILD)) {
        Runnable afterTheWrite = replicaThread.take();
        assertThat(endOfAPoll(store)).as("while only the disk knows").containsExactly("answer");
        afterTheWrite.run();
      }
      assertThat(endOfAPoll(store)).containsExactly("answer");
    }
  }

  /** A client of cd585b2e that was away during the purge drops its code only if it hears this. */
  @Test
  void answer_ofABuildThatWasPurged_tellsHowOften(@TempDir Path folder) throws Exception {
    try (RocksDisk disk = new RocksDisk(folder, replicaThread::add, line -> {}, new Waits())) {
      Store store = new Store(disk);
      store.raiseEpoch(new BuildId(BUILD.fingerprint(), Epochs.afterAPurge(0) + 1));
      store.flush();
      while (store.shelf().build(BUILD.fingerprint()).id().equals(BUILD)) {
        replicaThread.take().run();
      }
      List<Long> told = new ArrayList<>();
      InvocationHandler listener =
          (proxy, method, arguments) -> told.add(((Answer.Segments) arguments[0]).purges());
      guarded(store, listener).answer(HEAD);
      guarded(store, listener).send(HEAD, NOTHING);
      assertThat(told).containsExactly(1L, 1L);
    }
  }

  private void save(Store store, Note note) throws InterruptedException {
    long before = store.shelf().build(BUILD.fingerprint()).entries();
    store.putChunk(BUILD, note.chunk());
    store.putEntries(BUILD, List.of(note.entry(BUILD.fingerprint(), "")));
    store.flush();
    while (store.shelf().build(BUILD.fingerprint()).entries() == before) {
      replicaThread.take().run();
    }
  }

  /** The methods of the reply that are called. */
  private static List<String> endOfAPoll(Store store) {
    List<String> called = new ArrayList<>();
    guarded(store, (proxy, method, arguments) -> called.add(method.getName()))
        .sendOf(BUILD, HEAD, NOTHING);
    return called;
  }

  private static Reply guarded(Store store, InvocationHandler listener) {
    Reply reply =
        (Reply)
            Proxy.newProxyInstance(
                Reply.class.getClassLoader(), new Class<?>[] {Reply.class}, listener);
    return new Revocations(store.shelf(), build -> {})
        .guard(new Request.Follow(BUILD.fingerprint(), "", Cursor.START, 0), reply);
  }
}
