package fleetwarm.hotspot.vm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConformanceTest {
  @Test
  void faults_inThisJvm_areNone() throws IllegalAccessException {
    assertThat(Conformance.lines())
        .hasSize(linesOf(Unexported.class) + linesOf(Hook.class))
        .contains(Unexported.COMPILE_LOCK, Hook.LINKING);
    assertThat(Conformance.faults()).isEmpty();
  }

  /** An empty one stands for what this JDK lacks. */
  private static int linesOf(Class<?> part) throws IllegalAccessException {
    int lines = 0;
    for (Field field : part.getFields()) {
      lines += "".equals(field.get(null)) ? 0 : 1;
    }
    return lines;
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
