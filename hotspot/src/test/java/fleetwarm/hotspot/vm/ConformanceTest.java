package fleetwarm.hotspot.vm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConformanceTest {
  @Test
  void faults_inThisJvm_areNone() {
    assertThat(Conformance.lines())
        .hasSize(Unexported.class.getFields().length + Hook.class.getFields().length)
        .contains(Unexported.COMPILE_LOCK, Hook.LINKING);
    assertThat(Conformance.faults()).isEmpty();
  }

  @Test
  void mangledNames_standInTheDescriptionAlone() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
      List<Path> sources =
          files
              .filter(Files::isRegularFile)
              .filter(file -> !file.getParent().endsWith("jdk"))
              .toList();
      assertThat(sources).isNotEmpty();
      for (Path source : sources) {
        assertThat(Files.readString(source).contains("\"_Z")).as("%s has one", source).isFalse();
      }
    }
  }
}
