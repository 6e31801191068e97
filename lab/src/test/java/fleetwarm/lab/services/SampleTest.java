package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SampleTest {
  private static final Traffic RETAIL = new Traffic(Mix.RETAIL, 1, false);

  private static Scratch scratch;
  private static Sample lanternpay;

  @BeforeAll
  static void build() throws IOException {
    scratch = new Scratch();
    var workspace = new Workspace(scratch.folder().resolve("with spaces"), scratch);
    lanternpay = new Sample(Service.LANTERNPAY, Size.SMALL, workspace);
  }

  @AfterAll
  static void cleanUp() {
    scratch.close();
  }

  @Test
  void sources_generatedTwice_areEqual() throws IOException {
    Generator generator = Service.LANTERNPAY.generator();
    assertThat(generator.sources(Size.SMALL).files())
        .usingRecursiveComparison()
        .isEqualTo(generator.sources(Size.SMALL).files());
  }

  @Test
  void builds_ofLanternpay_areOneByteApart() throws IOException {
    SortedMap<String, byte[]> first = classes(lanternpay.ordinary().jar());
    SortedMap<String, byte[]> second = classes(lanternpay.ordinary().withBuild(2).jar());

    assertThat(second.keySet()).isEqualTo(first.keySet());
    long differences = 0;
    for (Map.Entry<String, byte[]> entry : first.entrySet()) {
      byte[] one = entry.getValue();
      byte[] other = second.get(entry.getKey());
      assertThat(other).hasSameSizeAs(one);
      differences += IntStream.range(0, one.length).filter(i -> one[i] != other[i]).count();
    }
    assertThat(differences).isOne();
  }

  @Test
  void workload_ofEachVariant_hasItsOwnResponses() throws Exception {
    Guest ordinary = lanternpay.ordinary();
    Set<Integer> digests = new HashSet<>();
    List<Guest> variants =
        List.of(
            ordinary,
            ordinary.withBuild(2),
            ordinary.withShard(Guest.FIRST_SHARD + 1),
            ordinary.withOddity(Oddity.DEBUG_FLAG),
            ordinary.withOddity(Oddity.EXTRA_PLUGIN),
            ordinary.withOddity(Oddity.OTHER_FEE));
    for (Guest guest : variants) {
      digests.add(Arrays.hashCode(lanternpay.responses(guest, RETAIL).cycle()));
    }
    assertThat(digests).hasSameSizeAs(variants);
  }

  @Test
  void workload_filledInForAnotherShard_isWhatTheStockJvmAnswersThere() throws Exception {
    byte[] filled = lanternpay.workload(lanternpay.ordinary(), RETAIL).responses().cycle();
    ShardBlank blank = new ShardBlank(98_765);
    for (int i = 0; i < filled.length; i++) {
      filled[i] = blank.fill(filled[i]);
    }

    assertThat(filled)
        .isEqualTo(lanternpay.responses(lanternpay.ordinary().withShard(98_765), RETAIL).cycle());
  }

  @Test
  void workload_withLateChanges_answersTheSameCycleDifferently() throws Exception {
    Workload plain = lanternpay.workload(lanternpay.ordinary(), RETAIL);
    Workload late = lanternpay.workload(lanternpay.ordinary(), new Traffic(Mix.RETAIL, 1, true));

    assertThat(late.requests().cycle()).isEqualTo(plain.requests().cycle());
    assertThat(late.responses().cycle()).isNotEqualTo(plain.responses().cycle());
    assertThat(new String(late.responses().opening(), UTF_8))
        .endsWith("installed nordic\nholidayPricing is on\n");
  }

  @Test
  void requests_ofEachMix_reachEveryFlowAndFavourAnother() {
    Set<String> favourites = new HashSet<>();
    for (Mix mix : Mix.values()) {
      Script script =
          Service.LANTERNPAY.generator().requests(Size.FULL, new Traffic(mix, 1, false));
      Map<String, Long> counts =
          new String(script.cycle(), UTF_8)
              .lines()
              .map(line -> line.split(" "))
              .filter(words -> words.length == 7)
              .collect(Collectors.groupingBy(w -> w[0] + w[1], Collectors.counting()));
      assertThat(counts).hasSize(3_000);
      assertThat(counts.values()).allMatch(count -> count >= 20);
      favourites.add(counts.entrySet().stream().max(Map.Entry.comparingByValue()).get().getKey());
    }
    assertThat(favourites).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIDEGAUGE", "MARKETSTALL"})
  void responses_ofTheOtherServices_holdNoFailureAndDifferByBuild(Service service)
      throws Exception {
    Sample sample = new Sample(service, Size.SMALL, new Workspace(scratch.folder(), scratch));
    Script first = sample.responses(sample.ordinary(), RETAIL);

    assertThat(new String(first.opening(), UTF_8) + new String(first.cycle(), UTF_8))
        .doesNotContain("!");
    assertThat(sample.responses(sample.ordinary().withBuild(2), RETAIL).cycle())
        .isNotEqualTo(first.cycle());
  }

  private static SortedMap<String, byte[]> classes(Path jar) throws IOException {
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      return Folders.read(files.getPath("/"));
    }
  }
}
