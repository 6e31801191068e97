package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import fleetwarm.node.replica.Quotas;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Stance;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a node lets each key do. Most requests go on a bare socket, past the client's own checks.
 */
class ServiceKeysTest {
  @TempDir Path folder;
  private LocalCluster cluster;
  private FleetKey pay;
  private FleetKey shop;

  @BeforeEach
  void create() {
    cluster = new LocalCluster(folder, 1);
    pay = cluster.key.forService("pay");
    shop = cluster.key.forService("shop");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void request_ofEveryKindForAnothersBuild_isRefused() throws Exception {
    cluster.startAll();
    for (Hash build : List.of(pay.scope().place(BUILD), BUILD)) {
      List<Request> requests =
          List.of(
              new Request.Follow(build, "", Cursor.START, 0),
              new Request.FetchRoutine(build, "r", "", 1),
              new Request.FetchName(build, build),
              new Request.ListConfirmations(build),
              new Request.Report(build, "", List.of()),
              new Request.Nearest(build, Traits.NONE),
              new Request.AskOutlook(build, "", Traits.NONE),
              new Request.Bid(build, "", 1, Stance.WATCHING, 0),
              new Request.Inherit(build, "", "Main", ""),
              new Request.Measure(
                  build,
                  new Measurement(
                      1, Measurement.Group.WARM, 2, 3, 4, new Measurement.Window(5, 6, 7, true))),
              new Request.Publish(build, 0, List.of(), List.of()),
              new Request.Retire(Request.Retire.Step.ASK, build, 0, 0, 0, List.of()));
      assertThat(requests).hasSameSizeAs(Request.OfBuild.class.getPermittedSubclasses());
      for (Request request : requests) {
        assertRefused(ask(shop, request), "not of the same service");
        assertThat(ask(cluster.key, request)).isNotInstanceOf(Answer.Refused.class);
      }
    }
    Request boot = new Request.Follow(pay.scope().place(BUILD), "", Cursor.START, 0);
    assertRefused(ask(cluster.key.forReaders(), boot), "not of the same service");
    assertRefused(ask(shop.forReaders(), boot), "not of the same service");
    assertThat(ask(pay.forReaders(), boot)).isInstanceOf(Answer.Segments.class);
  }

  @Test
  void sameCode_underThreeKeys_isThreeBuildsThatSeeNothingOfEachOther() throws Exception {
    cluster.startAll();
    for (FleetKey key : List.of(pay, shop, cluster.key)) {
      publish(key, BUILD, "of " + key.scope().service(), 10);
    }
    try (TestInstance ofPay = boot(pay.forReaders());
        TestInstance ofShop = boot(shop);
        TestInstance ofNone = boot(cluster.key.forReaders())) {
      assertThat(ofPay.routines()).containsExactly("of pay");
      assertThat(ofShop.routines()).containsExactly("of shop");
      assertThat(ofNone.routines()).containsExactly("of ");

      LocalCluster.await("three followers", () -> census(cluster.key).size() == 3);
      assertThat(census(pay)).containsExactly(pay.scope().place(BUILD));
    }
    assertThat(builds(pay.forReaders()))
        .extracting(Build::service, Build::entries)
        .containsExactly(tuple("pay", 1L));
    assertThat(builds(cluster.key.forReaders()))
        .extracting(Build::fingerprint)
        .containsExactly(BUILD);
    assertThat(builds(cluster.key))
        .extracting(Build::service)
        .containsExactlyInAnyOrder("pay", "shop", "");
    assertThat(Wire.get(cluster.address(0), "/metrics"))
        .contains("service_stored_bytes{service=\"pay\"}");
  }

  @Test
  void nearest_onlyAnotherServiceIsSeeded_namesNone() throws Exception {
    cluster.startAll();
    Traits traits = Traits.parse("heap\t1g");
    publish(pay, BUILD, "r", 10);
    save(pay, new Note(Note.Kind.TRAITS, traits.text(), 0));

    for (FleetKey key : List.of(pay, shop, cluster.key.forReaders())) {
      Answer answer = ask(key, new Request.Nearest(key.scope().place(OTHER_BUILD), traits));
      assertThat(((Answer.Nearest) answer).traits().isEmpty()).isEqualTo(!key.equals(pay));
    }
  }

  @Test
  void publish_ofAnotherServicesNameAsANote_isRefused() throws Exception {
    cluster.startAll();

    assertRefused(save(pay, new Note(Note.Kind.SERVICE, "shop", 9)), "only a node");
  }

  @Test
  void quota_ofOneService_spansItsBuildsAndRestartsAndSparesTheOthers() throws Exception {
    cluster.quotas = new Quotas(Long.MAX_VALUE, 10_000, Long.MAX_VALUE);
    cluster.startAll();
    publish(pay, BUILD, "a", 6_000);
    publish(pay, OTHER_BUILD, "a", 6_000);
    assertRefused(publish(pay, BUILD, "b", 10), "service of the build");
    cluster.stop(0);
    cluster.startAll();

    assertRefused(publish(pay, BUILD, "b", 10), "service of the build");
    assertThat(save(pay, new Note(Note.Kind.NAME, "v1", 1))).isInstanceOf(Answer.Published.class);
    assertThat(publish(shop, BUILD, "b", 10)).isInstanceOf(Answer.Published.class);
    assertThat(status(pay).state()).contains("quota of 10000");
    assertThat(status(shop).state()).doesNotContain("quota");

    try (var admin = cluster.admin()) {
      admin.retire(pay.scope().place(OTHER_BUILD));
    }
    assertThat(publish(pay, BUILD, "b", 10)).isInstanceOf(Answer.Published.class);
  }

  @Test
  void quota_passedWithNotes_endsThoseToo() throws Exception {
    cluster.quotas = new Quotas(Long.MAX_VALUE, 10_000, Long.MAX_VALUE);
    cluster.startAll();
    for (int i = 0; i < 34; i++) {
      publish(pay, BUILD, "\0note LATER", 2_000_000 + i);
    }

    assertRefused(publish(pay, BUILD, "\0note LATER", 10), "service of the build");
  }

  @Test
  void rotation_atEachStep_keepsTheBuildAndInTheEndShutsOutTheOldKey() throws Exception {
    FleetKey old = cluster.key;
    FleetKey next = FleetKey.generate();
    cluster.startAll();
    publish(pay, BUILD, "r", 10);

    for (FleetKey step : List.of(old.and(next), next.and(old), next)) {
      cluster.stop(0);
      cluster.key = step;
      cluster.startAll();
      for (FleetKey root : step.equals(next) ? List.of(old.and(next)) : List.of(old, next)) {
        try (TestInstance instance = boot(root.forService("pay").forReaders())) {
          assertThat(instance.routines()).containsExactly("r");
        }
      }
    }
    assertThatThrownBy(() -> status(pay)).hasMessageContaining("another fleet key");
  }

  private TestInstance boot(FleetKey key) throws Exception {
    return new TestInstance(cluster.addresses(), key, BUILD, "").awaitBoot();
  }

  private Answer publish(FleetKey key, Hash code, String routine, int bytes) throws IOException {
    Hash build = key.scope().place(code);
    Chunk chunk = Chunk.of(new byte[bytes]);
    Entry entry = Entry.of(new Label(build, routine, "", 1, 1), chunk.hash(), List.of());
    return ask(key, new Request.Publish(build, 0, List.of(entry), List.of(chunk)));
  }

  private Answer save(FleetKey key, Note note) throws IOException {
    Hash build = key.scope().place(BUILD);
    return ask(
        key, new Request.Publish(build, 0, List.of(note.entry(build, "")), List.of(note.chunk())));
  }

  private NodeStatus status(FleetKey key) throws IOException {
    return (NodeStatus) ask(key, new Request.Status());
  }

  private List<Build> builds(FleetKey key) throws IOException {
    return status(key).builds();
  }

  private List<Hash> census(FleetKey key) throws IOException {
    Census census = (Census) ask(key, new Request.TakeCensus());
    return census.groups().stream().map(Census.Group::fingerprint).distinct().toList();
  }

  private Answer ask(FleetKey key, Request request) throws IOException {
    return Wire.ask(cluster.address(0), key, request);
  }

  private static void assertRefused(Answer answer, String words) {
    assertThat(answer).isInstanceOf(Answer.Refused.class).asString().contains(words);
  }
}
