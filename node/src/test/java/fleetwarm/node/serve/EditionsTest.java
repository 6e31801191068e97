package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Host;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Need;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.SegmentWriter.Effort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;

class EditionsTest {
  private static final BuildId BUILD = new BuildId(Hash.of(new byte[] {1}), 0);

  private RocksDisk disk;
  private Spool spool;
  private ServingContext context;
  private View view;
  private Editions editions;
  private long nowMs;

  @BeforeEach
  void storeSmallEntriesAndThenALargeOne(@TempDir Path folder) throws Exception {
    BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
    disk = new RocksDisk(folder.resolve("data"), replicaThread::add, line -> {}, new Waits());
    spool = new Spool(folder, Quotas.STANDARD, 4_096, disk::freeBytes, () -> nowMs, disk.waits());
    Store store = new Store(disk);
    SplittableRandom random = new SplittableRandom(1);
    byte[] noise = new byte[3 << 19];
    random.nextBytes(noise);
    Chunk code = Chunk.of(noise);
    store.putChunk(BUILD, code);
    Label label = new Label(BUILD.fingerprint(), "r", "", 1, 1);
    store.putEntries(BUILD, List.of(Entry.of(label, code.hash(), List.of())));
    for (int record = 0; record < 200; record++) {
      byte[] own = new byte[16 << 10];
      random.nextBytes(own);
      store.putChunk(BUILD, Chunk.of(own));
      Label its = new Label(BUILD.fingerprint(), "r" + record, "", 1, 1);
      store.putApart(BUILD, List.of(Entry.of(its, Hash.of(own), List.of())), sequence -> {});
    }
    Host host = new Host(() -> nowMs, null, random, line -> {});
    List<View> views = new ArrayList<>();
    new Replica(new Members(List.of("a:1"), 0), store, host, false, Quotas.STANDARD)
        .view(views::add);
    while (views.isEmpty()) {
      replicaThread.take().run();
    }
    view = views.get(0);
    Resources room = new Resources(Quotas.STANDARD, Budgets.STANDARD, spool);
    Sealer sealer = new Sealer(FleetKey.generate());
    context =
        new ServingContext(
            store.shelf(), sealer, null, null, null, null, room, () -> nowMs, NOPLogger.NOP_LOGGER);
    editions = new Editions(context, BUILD);
  }

  @AfterEach
  void close() throws IOException {
    spool.close();
    disk.close();
  }

  @Test
  void pack_downloadedForMinutesWhileNewerOnesCome_staysUntilItsReaderIsGone() {
    Edition first = installAPack();
    for (int minute = 0; minute < 6; minute++) {
      Stretch download = first.hold(0, first.state().segments());
      installAPack();
      nowMs += 61_000;
      editions.prune();
      download.release().run();
      nowMs += 1_000;
      editions.prune();
      assertThat(first.isClosed()).as("after minute %s", minute).isFalse();
    }

    nowMs += 61_000;
    editions.prune();
    assertThat(first.isClosed()).isTrue();
  }

  @Test
  void meeting_followersThatAreAboutAsFarBehind_shareOneEdition() {
    Set<Edition> written = new HashSet<>();
    for (int follower = 0; follower < 40; follower++) {
      long after = 30 + follower * 7L % 40;
      Need need = new Need(after, new TreeSet<>(Set.of(100L + follower)));
      Edition edition = editions.meeting(need, view);
      while (edition.extendTo(view, /* isHurried= */ false) == Edition.Progress.MORE) {
        nowMs++;
      }
      assertThat(edition.meets(need)).isTrue();
      written.add(edition);
      nowMs += 4_000;
    }

    assertThat(written).hasSize(1);
    assertThat(editions.meeting(Need.allAfter(view.end() - 1), view)).isNotIn(written);
  }

  @Test
  void beside_aLargeEditionIsUnfinishedOrYoung_doesNotJoinIt() {
    Edition backlog = editions.meeting(Need.allAfter(0), view);
    Need newest = Need.allAfter(view.end() - 1);
    Edition own = editions.beside(newest);
    assertThat(own.from).isEqualTo(newest.after());

    while (backlog.extendTo(view, /* isHurried= */ false) == Edition.Progress.MORE) {
      nowMs++;
    }
    assertThat(editions.beside(newest)).isSameAs(own);
    assertThat(editions.beside(Need.allAfter(view.end() - 2)).from).isEqualTo(view.end() - 2);
  }

  @Test
  void beside_aSmallEditionHasItsEntries_sharesIt() {
    TreeSet<Long> largeOne = new TreeSet<>(Set.of(view.end()));
    Edition small = editions.beside(new Need(view.end() - 4, largeOne));
    assertThat(small.extendTo(view, /* isHurried= */ false)).isEqualTo(Edition.Progress.DONE);

    assertThat(editions.beside(new Need(view.end() - 2, largeOne))).isSameAs(small);
  }

  @Test
  void continuing_twoPacksLater_bringsTheRestOfAnOldPackAndNoMore() {
    Edition old = installAPack();
    long chain = lastChainOf(view.end() - 1);
    Need upToDate = Need.allAfter(view.end());
    editions.install(new Edition(context, BUILD, upToDate));
    assertThat(editions.continuing(chain, upToDate)).isSameAs(old);

    editions.install(new Edition(context, BUILD, upToDate));

    assertThat(editions.continuing(chain, upToDate)).isNull();
    assertThat(editions.continuing(chain, Need.allAfter(view.end() - 1))).isSameAs(old);
  }

  private long lastChainOf(long after) {
    Names names = new Names(List.of(), context.shelf(), BUILD, Need.allAfter(after), view.end());
    return new ChainWriter(context, BUILD).write(names, Effort.FULL).get(0).chain();
  }

  private Edition installAPack() {
    Edition pack = new Edition(context, BUILD, Need.allAfter(view.end() - 1));
    assertThat(pack.extendTo(view, /* isHurried= */ false)).isEqualTo(Edition.Progress.DONE);
    editions.install(pack);
    return pack;
  }
}
