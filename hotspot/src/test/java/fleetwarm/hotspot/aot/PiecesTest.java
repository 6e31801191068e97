package fleetwarm.hotspot.aot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PiecesTest {
  @Test
  void findWhole_besideAnotherSeedersPart_waitsForEveryPieceOfOne(@TempDir Path folder)
      throws IOException {
    byte[] content = new byte[2_500_000];
    new Random(1).nextBytes(content);
    List<byte[]> pieces = Pieces.cut(Files.write(folder.resolve("cache"), content));
    assertThat(pieces).hasSize(3);
    Map<String, byte[]> entries = new HashMap<>();
    entries.put(Pieces.contents("other", 2), new byte[1]);
    entries.put(Pieces.name("other", 1), new byte[9]);
    entries.put(Pieces.contents("ours", 3), new byte[1]);

    for (int piece : List.of(2, 0, 1)) {
      assertThat(Pieces.findWhole(entries)).isNull();
      entries.put(Pieces.name("ours", piece), pieces.get(piece));
    }

    Pieces.Whole whole = Pieces.findWhole(entries);
    assertThat(whole.sum()).isEqualTo("ours");
    whole.write(folder.resolve("copy"));
    assertThat(folder.resolve("copy")).hasBinaryContent(content);
  }
}
