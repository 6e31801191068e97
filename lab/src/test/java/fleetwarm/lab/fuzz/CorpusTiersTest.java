package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.app.tiering.Thresholds;
import fleetwarm.lab.fuzz.process.GuestProcess;
import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.lab.fuzz.process.Stress.Exits;
import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runtime's corpus, whose interpreted output its own tests check, in local and cached code. */
class CorpusTiersTest {
  private static final Path CORPUS = Path.of("../runtime/src/test/resources/corpus");
  private static final int ROUNDS = 3;

  private static Program program;

  @BeforeAll
  static void compile() throws IOException {
    StringBuilder source = new StringBuilder();
    StringBuilder cases = new StringBuilder();
    try (Stream<Path> files = Files.walk(CORPUS)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        source.append(Files.readString(file));
        if (file.getParent().endsWith("programs")) {
          String name = file.getFileName().toString().replace(".java", "");
          cases.append("case \"%s\" -> programs.%1$s.main(new String[0]);".formatted(name));
        }
      }
    }
    String service =
        """
        package a;
        public class Main {
          public static String handle(String name) throws Exception {
            switch (name) { %s }
            return name;
          }
        }
        """;
    program = new Program(source + service.formatted(cases));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Calculator",
        "Control",
        "Corners",
        "Failures",
        "Initializers",
        "Lambdas",
        "Numbers",
        "Reflection",
        "Texts",
        "Types",
        "Warehouse"
      })
  void program_printsTheSameInEveryTier(String name) {
    History history = new History(Map.of(), "none", Collections.nCopies(ROUNDS, name));
    Reference reference =
        new Reference(
            program,
            history,
            GuestProcess.onGuestThread(() -> GuestProcess.interpret(program, history)));

    Stress everything =
        new Stress(new Thresholds(2, 17, 4, 64), Compiles.AT_ONCE, Exits.NOWHERE, 0, 0);
    Outcome local = reference.check(everything, List.of());
    Outcome cached = reference.check(Stress.calm(Compiles.NEVER), Pack.offers(local.published()));
    reference.check(Stress.calm(Compiles.AT_ONCE).exiting(Exits.AT_RANDOM, 1), List.of());

    assertThat(local.count("compiles_failed")).isZero();
    assertThat(cached.count("installed_from_cache")).isPositive();
  }
}
