package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineagesTest {
  private final FleetKey fleet = FleetKey.generate();
  private Lineages lineages = new Lineages(/* isOneService= */ false);
  private byte builds;

  @ParameterizedTest
  @CsvSource({
    "pay-1.4.0, pay",
    "pay-1.4.0-rc1, pay",
    "team/pay:1.4.0-42, team/pay",
    "pay-1.4.0-fd5bf25, pay",
    "api-2.0-7, api-2.0",
    "shard-2-1.4.0, shard-2",
    "1.4.0-42, ''",
    "pay-2027-01-10-8, pay",
    "team/pay:20270110-81be07a, team/pay",
    "shard-2-20270110T1200, shard-2",
    "pay:v7, pay",
    "pay@fd5bf258, pay",
    "shard-2-v3, shard-2",
    "3ds-gateway-v3, 3ds-gateway",
    "3ds, 3ds",
    "pay-3ds, pay-3ds",
    "s3, s3",
    "team-7-pay, team-7-pay",
    "1.4.0-pay, 1.4.0-pay",
    "main, main",
    "team:pay, team:pay",
    "hub.example:5000/team/pay:1.4.0, hub.example:5000/team/pay",
    "hub.example:5000/team/pay, hub.example:5000/team/pay",
    "team/pay:latest, team/pay",
    "team/all:pay-1.4.0, team/all:pay",
    "pay@sha256:0123456789ab, pay",
    "hub.example:5000/team/shard-2@sha256:0123456789ab, hub.example:5000/team/shard-2",
    "shard-2@sha256:0123456789ab, shard-2",
    "team/shard-2:1.4.0@sha256:0123456789ab, team/shard-2",
    "pay:1.4-alpine@sha256:0123456789ab, pay",
    "v1, ''",
    "1.4.0, ''",
    "ad5bf258, ''"
  })
  void stemOf_aName_dropsOnlyItsVersion(String name, String stem) {
    assertThat(BuildName.stemOf(name)).isEqualTo(stem);
  }

  @Test
  void keeps_withServicesKeys_countsByKeyAndProgram() {
    assertThat(keeps("pay", 1, "Main", "app-2")).isTrue();
    assertThat(keeps("shop", 1, "Main", "app-1")).isTrue();
    assertThat(keeps("", 1, "Main", "app-1")).isTrue();
    assertThat(keeps("pay", 1, "Worker", "app-1")).isTrue();
    assertThat(keeps("pay", 1, "Main", "other")).isFalse();
  }

  @Test
  void keeps_withoutThem_sparesWhateverDiffersInProgramOrName() {
    assertThat(keeps("", 1, "Bootstrap", "pay-3")).isTrue();
    assertThat(keeps("", 1, "Bootstrap", "shop-3")).isTrue();
    assertThat(keeps("", 1, "Worker", "pay-3")).isTrue();
    assertThat(keeps("", 1, "Bootstrap")).isTrue();
    assertThat(keeps("", 1, "Bootstrap", "pay-2", "refunds-2")).isTrue();
    assertThat(keeps("", 1, "Bootstrap", "pay-1", "shop-1")).isFalse();
  }

  @Test
  void keeps_oneKeyAndAFrameworksLauncher_tellsProgramsByTheirNames() {
    String quarkus = "io.quarkus.bootstrap.runner.QuarkusEntryPoint";
    assertThat(keeps("pay", 1, quarkus, "team/worker:2")).isTrue();
    assertThat(keeps("pay", 1, quarkus, "team/server:2")).isTrue();
    assertThat(keeps("pay", 1, quarkus, "team/server:1")).isFalse();
    assertThat(keeps("pay", 1, quarkus, "v2")).isTrue();
    assertThat(keeps("pay", 1, quarkus, "v1")).isTrue();
  }

  @Test
  void keeps_containersWhoseNamesAreOnlyVersions_sparesAll() {
    assertThat(keeps("", 1, "org.apache.catalina.startup.Bootstrap", "v2")).isTrue();
    assertThat(keeps("", 1, "org.apache.catalina.startup.Bootstrap", "v1")).isTrue();
  }

  @Test
  void keeps_unknownProgramsWhoseNamesAreOnlyVersions_sparesAll() {
    assertThat(keeps("", 1, "", "v7")).isTrue();
    assertThat(keeps("", 1, "", "v5")).isTrue();
  }

  @Test
  void keeps_buildsThatDoNotSayWhoseTheyAre_sparesAll() {
    assertThat(keeps("", 1, "Main", "v2")).isTrue();
    assertThat(keeps("", 1, "Main", "v1")).isTrue();
    assertThat(keeps("", 1, "Main")).isTrue();
    assertThat(keeps("", 1, "Main")).isTrue();
  }

  @Test
  void keeps_buildsOfOneName_shareAPlaceOnlyIfItHasAVersion() {
    lineages = new Lineages(/* isOneService= */ true);
    assertThat(keeps("", 1, "Main", "v42")).isTrue();
    assertThat(keeps("", 1, "Main", "v42")).isTrue();
    assertThat(keeps("", 1, "Main", "v41")).isFalse();
    assertThat(keeps("", 1, "Main", "main")).isTrue();
    assertThat(keeps("", 1, "Main", "main")).isFalse();
  }

  @Test
  void keeps_buildWithNoCode_takesNoPlaceAndGoesAfterALaterOne() {
    assertThat(keeps("pay", 0, "", "v3")).isTrue();
    assertThat(keeps("pay", 1, "Main", "v2")).isTrue();
    assertThat(keeps("shop", 0, "", "v1")).isTrue();
    assertThat(keeps("pay", 0, "", "v1")).isFalse();
  }

  private boolean keeps(String service, int entries, String program, String... names) {
    FleetKey key = service.isEmpty() ? fleet : fleet.forService(service);
    Hash fingerprint = key.scope().place(Hash.of(new byte[] {builds++}));
    List<Note> notes = new ArrayList<>(List.of(new Note(Note.Kind.PROGRAM, program, 0)));
    for (String name : names) {
      notes.add(new Note(Note.Kind.NAME, name, 1));
    }
    return lineages.keeps(new Build(fingerprint, 0, entries, 1, 0, 0, new BuildNotes(notes)), 1);
  }
}
