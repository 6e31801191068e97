package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Host;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Network;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Roster.Seat;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Opens the data folders that write-fixture.sh had each release write. */
class ReleasedFolderTest {
  static final List<String> RELEASES =
      List.of("0.1.0", "d6c36f9", "e0f0cbc", "ad5bf258", "5a990681", "cd585b2e", "160ad050");

  @TempDir Path folder;

  private final Queue<Runnable> replicaThread = new ConcurrentLinkedQueue<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final List<String> log = new ArrayList<>();

  @ParameterizedTest
  @FieldSource("RELEASES")
  void loneNode_ofARelease_servesAllItHadAndTakesMore(String release) throws Exception {
    try (LocalCluster cluster = new LocalCluster(folder, 1)) {
      unpack(release, "lone/17400", cluster.data(0));
      cluster.start(0, new Members(List.of("127.0.0.1:17400"), 0));
      cluster.awaitReady(0);
      assertServes(cluster, BUILD, "first", "second");
      assertServes(cluster, OTHER_BUILD, "second");
      try (TestInstance instance =
              new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "");
          CacheAdmin admin = cluster.admin()) {
        instance.save("third", 1);
        assertThat(admin.status().get(0).status().builds())
            .extracting(
                NodeStatus.Build::fingerprint, NodeStatus.Build::epoch, NodeStatus.Build::entries)
            .containsExactlyInAnyOrder(tuple(BUILD, 0L, 40L), tuple(OTHER_BUILD, 1L, 21L));
      }
    }
  }

  /** The members' ports may be taken here, so their replicas call each other directly. */
  @ParameterizedTest
  @FieldSource("RELEASES")
  void cluster_ofARelease_confirmsItselfAndLosesNothing(String release) throws Exception {
    List<String> names = List.of("127.0.0.1:17401", "127.0.0.1:17402", "127.0.0.1:17403");
    try (RocksDisk a = open(release, "17401");
        RocksDisk b = open(release, "17402");
        RocksDisk c = open(release, "17403")) {
      List<Store> stores = Stream.of(a, b, c).map(Store::new).toList();
      Host host = new Host(System::currentTimeMillis, this::send, new SplittableRandom(), log::add);
      for (Store store : stores) {
        assertThat(store.build(BUILD).entries()).isEqualTo(40);
        assertThat(store.build(OTHER_BUILD).entries()).isEqualTo(20);
        replicas.add(
            new Replica(new Members(names, replicas.size()), store, host, false, Quotas.STANDARD));
      }
      LocalCluster.await("all to be ready", this::runUntilIdle);
      assertThat(log).noneMatch(line -> line.matches(".*(damaged|empty|behind).*"));
    }
  }

  private RocksDisk open(String release, String port) throws IOException {
    unpack(release, "three/" + port, folder.resolve(port));
    return new RocksDisk(folder.resolve(port), replicaThread::add, log::add, new Waits());
  }

  private Runnable send(Seat member, PeerMessage request, Network.Listener listener) {
    replicaThread.add(
        () -> {
          PeerMessage reply = replicas.get(member.index()).answer(request);
          if (reply == null) {
            listener.onFailure();
          } else {
            listener.onReply(reply);
          }
        });
    return () -> {};
  }

  /** Returns whether all are ready. */
  private boolean runUntilIdle() {
    replicas.forEach(Replica::tick);
    while (!replicaThread.isEmpty()) {
      replicaThread.remove().run();
    }
    return replicas.stream().allMatch(replica -> replica.standing() == Standing.READY);
  }

  private static void assertServes(LocalCluster cluster, Hash build, String... prefixes)
      throws Exception {
    List<String> routines =
        Stream.of(prefixes)
            .flatMap(prefix -> IntStream.range(0, 20).mapToObj(i -> prefix + i))
            .toList();
    try (TestInstance instance =
        new TestInstance(cluster.addresses(), cluster.key, build, "").awaitBoot()) {
      assertThat(instance.routines()).containsExactlyInAnyOrderElementsOf(routines);
      assertThat(instance.received)
          .allMatch(entry -> TestInstance.codeOf(entry).equals(entry.routine()));
    }
  }

  private static void unpack(String release, String name, Path to) throws IOException {
    Path zip = Path.of("src/test/resources/folders-" + release + ".zip");
    try (FileSystem files = FileSystems.newFileSystem(zip);
        Stream<Path> store = Files.list(files.getPath(name, "store"))) {
      Path target = Files.createDirectories(to.resolve("store"));
      Files.createFile(to.resolve("lock"));
      for (Path file : store.toList()) {
        Files.copy(file, target.resolve(file.getFileName().toString()));
      }
    }
  }
}
