package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Note;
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
