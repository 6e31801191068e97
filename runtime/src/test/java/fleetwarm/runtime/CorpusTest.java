package fleetwarm.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each program of the corpus must behave as on the stock JVM. */
class CorpusTest {
  private static final Path SOURCES = Path.of("src/test/resources/corpus");

  private static Programs programs;

  @BeforeAll
  static void compile(@TempDir Path classes) throws IOException {
    programs = Programs.compile(SOURCES, classes);
  }

  static List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(SOURCES.resolve("programs"))) {
      return files
          .map(file -> "programs." + file.getFileName().toString().replace(".java", ""))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("names")
  void runMain_printsWhatTheStockJvmPrints(String name) throws Exception {
    Programs.Outcome expected = programs.onStockJvm(name);
    Programs.Outcome actual = programs.interpreted(name);

    assertThat(expected.out()).isNotEmpty();
    assertThat(actual.out().split("\n", -1)).isEqualTo(expected.out().split("\n", -1));
    assertThat(actual).isEqualTo(expected);
  }
}
