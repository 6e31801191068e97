package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Traits;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncerTest extends Fixture {
  @Test
  void takeTurnAfter_forerunnersKeptShareWentUnseen_opensALaterRound() {
    Announcer first = seederAfter(0);
    long opened = roundOf(first);
    first.seeded(1);
    first.keepShare();

    assertThat(roundOf(seederAfter(opened))).isGreaterThan(roundOf(first));
  }

  @Test
  void keepSeeded_feedHasNotToldOfALaterSeeder_outranksItsRound() throws Exception {
    FakeNode node = cluster(1).get(0);
    var config =
        new CacheClient.Config(List.of(node.address()), key, BUILD, "", "main", Traits.NONE, 1);
    CacheClient seeder = closing(CacheClient.start(config, recorder));
    assertThat(seeder.save(PATIENCE_MS)).isEmpty();
    long later = roundOf(seederAfter(roundOf(seederAfter(0))));
    BuildNotes notes = new BuildNotes(List.of(Note.seeded("main", 0, later)));
    node.builds = List.of(new NodeStatus.Build(BUILD, 0, 0, 0, 0, 0, notes));

    seeder.keepSeeded();
    seeder.reportSeeded(1);

    assertThat(seeder.save(PATIENCE_MS)).isEmpty();
    assertThat(node.requests(Request.Publish.class))
        .flatMap(Request.Publish::entries)
        .map(entry -> entry.code())
        .contains(Note.seeded("main", 100, later + 999_999_999).chunk().hash());
  }

  private Announcer seederAfter(long round) {
    Announcer seeder = new Announcer();
    seeder.start(new CacheClient.Config(List.of(), key, BUILD, "", "main", Traits.NONE, 1));
    seeder.takeTurnAfter(new Forerunners(0, round));
    return seeder;
  }

  private static long roundOf(Announcer seeder) {
    return seeder.news(true).stream()
        .filter(note -> note.kind() == Note.Kind.SEEDED)
        .findFirst()
        .orElseThrow()
        .round();
  }
}
