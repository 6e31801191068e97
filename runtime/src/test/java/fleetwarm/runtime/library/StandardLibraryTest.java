package fleetwarm.runtime.library;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.runtime.Programs;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandardLibraryTest {
  @Test
  void everyMemberOfTheValueClasses_answersAsOnTheStockJvm(@TempDir Path folder) throws Exception {
    Programs programs = Programs.compile(MemberSweep.source(), folder);

    List<String> expected = programs.onStockJvm("Main").out().lines().toList();
    List<String> actual = programs.interpreted("Main").out().lines().toList();

    assertThat(expected).hasSizeGreaterThan(650);
    assertThat(actual).containsExactlyElementsOf(expected);
  }
}
