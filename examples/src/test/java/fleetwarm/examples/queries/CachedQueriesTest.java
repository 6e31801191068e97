package fleetwarm.examples.queries;

import static fleetwarm.examples.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.CacheClient;
import fleetwarm.examples.Cluster;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.ClassFiles;
import fleetwarm.sharing.KeyedCache;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.codehaus.commons.compiler.CompileException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachedQueriesTest {
  private static final int QUERIES = 50;
  private static final List<long[]> ROWS =
      LongStream.range(0, 100).mapToObj(price -> new long[] {price, 2}).toList();

  private final List<CachedQueries> started = new ArrayList<>();
  private Cluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path folder) throws Exception {
    cluster = new Cluster(folder);
    cluster.awaitReady();
  }

  @AfterEach
  void stopAll() {
    started.forEach(queries -> queries.cache.close());
    cluster.close();
  }

  @Test
  void where_twinSavedTheClasses_compilesOnlyForAnotherVersionOrWithNoCache() throws Exception {
    CachedQueries first = start("1");
    assertThat(compilesToAnswer(first)).isEqualTo(QUERIES);
    assertThat(first.cache.save(60_000)).isEmpty();
    cluster.kill(0);

    assertThat(compilesToAnswer(awaitEntries(start("1"), QUERIES))).isZero();

    CachedQueries next = start("2");
    await("the pack", () -> next.cache.statistics().get("crowd").intValue() > 0);
    assertThat(compilesToAnswer(next)).isEqualTo(QUERIES);

    cluster.close();
    CachedQueries alone = start("1");
    assertThat(compilesToAnswer(alone)).isEqualTo(QUERIES);
    assertThatThrownBy(() -> alone.where("prize > 1")).isInstanceOf(CompileException.class);
  }

  @Test
  void where_cachedInnerClassIsDamaged_compilesAgain() throws Exception {
    Map<String, byte[]> classes = new HashMap<>(new QueryEngine().compile("price < 7"));
    assertThat(classes.put("Generated$Row", new byte[] {1, 2, 3})).isNotNull();
    try (var careless = new KeyedCache<>(config("1"), bytes -> bytes)) {
      careless.get("price < 7", () -> ClassFiles.join(classes));
      assertThat(careless.save(60_000)).isEmpty();
    }

    CachedQueries second = awaitEntries(start("1"), 1);
    assertThat(QueryEngine.count(ROWS, second.where("price < 7"))).isEqualTo(7);
    assertThat(second.engine.compiles).isOne();
  }

  private CacheClient.Config config(String version) {
    return new CacheClient.Config(
        cluster.addresses, cluster.key, Hash.of(version.getBytes(UTF_8)), "");
  }

  private CachedQueries start(String version) {
    CachedQueries queries = new CachedQueries(cluster.addresses, cluster.key, version);
    started.add(queries);
    return queries;
  }

  /** On a busy machine the pack may take longer than a first miss waits. */
  private static CachedQueries awaitEntries(CachedQueries queries, int count) throws Exception {
    await("entries", () -> queries.cache.statistics().get("entries_received").intValue() >= count);
    return queries;
  }

  private static int compilesToAnswer(CachedQueries queries) throws CompileException {
    for (int i = 0; i < 2 * QUERIES; i++) {
      int below = i % QUERIES;
      assertThat(QueryEngine.count(ROWS, queries.where("price * count < " + 2 * below)))
          .isEqualTo(below);
    }
    return queries.engine.compiles;
  }
}
