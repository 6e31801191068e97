package fleetwarm.lab.herd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.lab.herd.Ledger.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RemoteTallyTest {
  @Test
  void passesIfEachFollowerHasTheEntry(@TempDir Path folder) throws IOException {
    assertThat(tally(folder, Kind.DELIVERY).call()).isZero();
  }

  @Test
  void failsIfOneHasOtherCode(@TempDir Path folder) throws IOException {
    assertThatThrownBy(tally(folder, Kind.WRONG_CODE)::call).hasMessageStartingWith("1 saves or");
  }

  /** Two shares have a follower each, and the first has the seeder. */
  private static RemoteTally tally(Path folder, Kind atTheSecond) throws IOException {
    Ledger first = new Ledger();
    for (Kind kind : List.of(Kind.FOLLOWER, Kind.PUBLISH, Kind.SAVE, Kind.DELIVERY)) {
      first.add(kind, 7, 0, 10);
    }
    Ledger second = new Ledger();
    second.add(Kind.FOLLOWER, 7, 0, 0);
    second.add(atTheSecond, 7, 0, 30);
    RemoteTally tally = new RemoteTally();
    tally.files = List.of(folder.resolve("first"), folder.resolve("second"));
    first.write(tally.files.get(0));
    second.write(tally.files.get(1));
    return tally;
  }
}
