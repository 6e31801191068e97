package fleetwarm.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.CacheClient.Config;
import fleetwarm.client.ProfileStore;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.replica.Quotas;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets the profiles that a seeder has left with its build. */
class InheritingTest {
  private static final String NOTHING = "nothing";

  @TempDir Path folder;
  private LocalCluster cluster;
  private FleetKey pay;

  @BeforeEach
  void start() throws Exception {
    cluster = new LocalCluster(folder, 1);
    cluster.quotas = new Quotas(Long.MAX_VALUE, 10_000, Long.MAX_VALUE);
    pay = cluster.startAll().key.forService("pay");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void nextRelease_getsTheLatestOfItsCohort_orElseAnothers() throws Exception {
    leave(seeder(pay, 1, "retail", "Main", ""), "first");
    leave(seeder(pay, 2, "retail", "Main", ""), "second");
    leave(seeder(pay, 2, "travel", "Main", ""), "travel");
    cluster.stop(0);
    cluster.startAll();

    assertThat(inheritedBy(seeder(pay, 3, "retail", "Main", "any name"))).isEqualTo("second");
    assertThat(inheritedBy(seeder(pay, 3, "games", "Main", ""))).isEqualTo("travel, other traffic");
    assertThat(inheritedBy(seeder(pay, 2, "retail", "Main", "")))
        .isEqualTo("second, other traffic");
  }

  @Test
  void profiles_fromAClockThatIsAhead_hideNoLaterOnes() throws Exception {
    Config ahead = seeder(pay, 1, "", "Main", "");
    leave(ahead, "first");
    try (CacheAdmin admin = admin(pay)) {
      long nextYearMs = System.currentTimeMillis() + Duration.ofDays(365).toMillis();
      admin.save(ahead.fingerprint(), new Note(Note.Kind.PROFILES, "", nextYearMs));
    }
    leave(seeder(pay, 2, "", "Main", ""), "second");

    assertThat(inheritedBy(seeder(pay, 3, "", "Main", ""))).isEqualTo("second");
  }

  @Test
  void anotherService_byItsKeyItsProgramOrItsName_getsNothing() throws Exception {
    leave(seeder(pay, 1, "", "Main", "pay-1.0"), "of pay's key");
    assertThat(inheritedBy(seeder(cluster.key, 2, "", "Main", "pay-1.1"))).isEqualTo(NOTHING);
    leave(seeder(cluster.key, 1, "", "Main", "pay-1.0"), "of pay's name");

    FleetKey shop = cluster.key.forService("shop");
    assertThat(inheritedBy(seeder(shop, 2, "", "Main", "pay-1.1"))).isEqualTo(NOTHING);
    assertThat(inheritedBy(seeder(pay, 2, "", "Batch", "pay-1.1"))).isEqualTo(NOTHING);
    assertThat(inheritedBy(seeder(cluster.key, 2, "", "Main", "shop-1.1"))).isEqualTo(NOTHING);
    assertThat(inheritedBy(seeder(cluster.key, 2, "", "Main", ""))).isEqualTo(NOTHING);
    assertThat(inheritedBy(seeder(cluster.key, 2, "", "Main", "pay-1.1"))).contains("pay's name");
  }

  @Test
  void reader_neitherDownloadsThemNorMayFetchThem() throws Exception {
    Config seeder = seeder(cluster.key, 1, "", "Main", "");
    FleetKey reader = cluster.key.forReaders();
    StringBuilder noise = new StringBuilder();
    new Random(1).ints(200_000, 'a', 'z').forEach(noise::appendCodePoint);
    try (TestInstance follower = boot(reader, seeder);
        TestInstance publisher = boot(cluster.key, seeder)) {
      leave(seeder, noise.toString());
      publisher.save("r", 1);
      follower.awaitRoutine("r0");
      try (TestInstance late = boot(reader, seeder)) {
        assertThat(late.routines()).containsExactly("r0");
        assertThat(late.client.counters().packBytes()).isBetween(1L, 50_000L);
      }
      assertThat(follower.client.counters().feedBytes()).isBetween(1L, 50_000L);
    }
    assertThat(build(seeder).entries()).isEqualTo(1);
    String routine = Note.Kind.PROFILES.routine();
    try (CacheAdmin ofReader = new CacheAdmin(cluster.addresses(), reader, Duration.ofSeconds(1));
        CacheAdmin ofSeeder = admin(cluster.key)) {
      byte[] stored = ofSeeder.fetch(seeder.fingerprint(), routine, "").chunks().get(0).bytes();
      assertThat(new String(stored, UTF_8)).doesNotContain(noise.substring(0, 20));
      assertThatThrownBy(() -> ofReader.fetch(seeder.fingerprint(), routine, ""))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void build_thatIsRevokedOrRetired_leavesNothing() throws Exception {
    Config first = seeder(pay, 1, "", "Main", "");
    Config second = seeder(pay, 2, "", "Main", "");
    leave(first, "first");
    leave(second, "second");
    try (CacheAdmin admin = admin(pay)) {
      admin.revoke(build(second));
      assertThat(inheritedBy(seeder(pay, 3, "", "Main", ""))).isEqualTo("first");
      admin.retire(first.fingerprint());
      assertThat(inheritedBy(seeder(pay, 3, "", "Main", ""))).isEqualTo(NOTHING);
    }
  }

  @Test
  void service_pastItsQuota_storesNoMore() throws Exception {
    leave(seeder(pay, 1, "", "Main", ""), "first".repeat(3_000));
    leave(seeder(pay, 2, "", "Main", ""), "second");

    assertThat(inheritedBy(seeder(pay, 3, "", "Main", ""))).startsWith("first");
  }

  private Config seeder(FleetKey key, int release, String cohort, String program, String name) {
    Hash build = Hash.of(new byte[] {(byte) release});
    Traits traits = Traits.of(Map.of(Traits.MAIN_CLASS, program));
    return new Config(cluster.addresses(), key, build, cohort, name, traits);
  }

  private void leave(Config seeder, String profiles) throws Exception {
    try (CacheAdmin admin = admin(seeder.key());
        ProfileStore profileStore = new ProfileStore(() -> seeder)) {
      admin.save(seeder.fingerprint(), new Note(Note.Kind.TRAITS, seeder.traits().text(), 0));
      if (!seeder.name().isEmpty()) {
        admin.save(seeder.fingerprint(), new Note(Note.Kind.NAME, seeder.name(), 1));
      }
      profileStore.leave(profiles.getBytes(UTF_8));
      LocalCluster.await("the profiles to be saved", () -> !profileStore.isBusy());
    }
    long savedAtMs = System.currentTimeMillis();
    LocalCluster.await("the next millisecond", () -> System.currentTimeMillis() > savedAtMs);
  }

  private static String inheritedBy(Config seeder) throws Exception {
    try (ProfileStore profileStore = new ProfileStore(() -> seeder)) {
      profileStore.ask();
      LocalCluster.await("an answer", () -> !profileStore.isBusy());
      ProfileStore.Profiles profiles = profileStore.take();
      return profiles == null
          ? NOTHING
          : new String(profiles.chunk().bytes(), UTF_8)
              + (profiles.isOfOtherTraffic() ? ", other traffic" : "");
    }
  }

  private TestInstance boot(FleetKey key, Config of) throws Exception {
    return new TestInstance(cluster.addresses(), key, of.fingerprint(), "").awaitBoot();
  }

  private Build build(Config of) throws Exception {
    try (CacheAdmin admin = admin(of.key())) {
      return admin.status().get(0).status().builds().stream()
          .filter(build -> build.fingerprint().equals(of.fingerprint()))
          .findAny()
          .orElseThrow();
    }
  }

  private CacheAdmin admin(FleetKey key) {
    return new CacheAdmin(cluster.addresses(), key, Duration.ofSeconds(60));
  }
}
