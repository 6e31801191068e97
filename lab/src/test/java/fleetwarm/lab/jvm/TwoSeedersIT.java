package fleetwarm.lab.jvm;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Two seeders with other secrets, heaps, addresses and orders of classes give the same bytes. A
 * difference would be a value that nothing patches, or what the seeder's memory held before.
 */
class TwoSeedersIT {
  private static final List<String> PROGRAMS =
      List.of("Patches.java", "Secrets.java", "Language.java.txt", "Intrinsics.java");

  /** Between them they have each kind of patch, and no branches whose order could go either way. */
  private static final String STRAIGHT =
      "codeHeader allocation narrowObject objectTable distance libraryAddress classBase cardTable"
          + " regionShift crcTable";

  @Test
  void entriesOfEqualClaimsAndShape_haveEqualBytes() throws Exception {
    try (Stage stage = new Stage()) {
      List<String> sources = new ArrayList<>();
      List<String> methods = new ArrayList<>();
      for (String program : PROGRAMS) {
        sources.add(Stage.source(program));
        methods.addAll(List.of(Stage.methodsIn(program)));
      }
      stage.compile("classes", sources.toArray(String[]::new));
      stage.box.compile("extra", "public class Extra {}");
      Jvm one = guest(stage, "classes", 85).withFlags("-Xmx8g").seeder();
      Jvm other =
          guest(stage, "classes:extra", 204)
              .withFlags("-Xmx5g", "-XX:G1HeapRegionSize=1m", "-XX:ReservedCodeCacheSize=100m")
              .seeder();
      for (int i = 0; i < 2 * methods.size(); i++) {
        one.call(methods.get(i % methods.size()), Guest.HOT);
        other.call(methods.get(methods.size() - 1 - i % methods.size()), Guest.HOT);
      }
      String[] straight = STRAIGHT.replaceAll("\\w+", "Patches.$0").split(" ", -1);
      for (Jvm seeder : List.of(one, other)) {
        seeder.awaitPublished(straight);
        assertThat(seeder.end().status()).isZero();
      }

      Map<String, List<String>> verdicts =
          stage
              .forge("Twins", List.of(stage.cache, one.fingerprint(), other.fingerprint()))
              .lines()
              .collect(groupingBy(line -> line.substring(0, line.indexOf(':'))));

      List<String> equal = verdicts.get("equal");
      assertThat(verdicts.get("other tables")).isNull();
      assertThat(verdicts.getOrDefault("swapped", List.of())).hasSizeLessThanOrEqualTo(2);
      assertThat(equal).hasSizeGreaterThan(500);
      assertThat(String.join("\n", equal))
          .as(() -> "" + verdicts.get("other code"))
          .contains(Stream.of(straight).map(method -> method + "(").toList());
      // The rest have two branches or registers the other way round: one in a hundred, when tried.
      assertThat(verdicts.getOrDefault("other code", List.of())).hasSizeLessThan(equal.size() / 10);
    }
  }

  /** The C library fills all that it allocates with a byte that follows from the last variable. */
  private static Guest guest(Stage stage, String classPath, int own) {
    return stage
        .guest("-XX:+UseG1GC", "-cp", classPath, "Driver")
        .withVariable("NUMBER", "" + own * 1_234_567L)
        .withVariable("TEXT", "secret" + own)
        .withVariable("MALLOC_PERTURB_", "" + own);
  }
}
