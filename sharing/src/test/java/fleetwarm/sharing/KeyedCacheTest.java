package fleetwarm.sharing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class KeyedCacheTest {
  private final MemoryCache fleet = new MemoryCache();
  private final AtomicInteger compiles = new AtomicInteger();

  @Test
  void get_keyThatAnotherInstanceCompiled_isNotCompiled() {
    List<String> keys =
        List.of("", "a", "x".repeat(10_000), "x".repeat(10_001), "\ud800", "\ud801", "a\nb");
    KeyedCache<String> first = instance();
    keys.forEach(key -> first.get(key, () -> compile("for " + keys.indexOf(key))));
    KeyedCache<String> second = instance();

    for (String key : keys) {
      assertThat(second.get(key, () -> compile("again"))).isEqualTo("for " + keys.indexOf(key));
    }
    assertThat(compiles).hasValue(keys.size());
    assertThat(second.statistics()).containsEntry("installed_from_cache", (long) keys.size());
  }

  @Test
  void get_fromManyThreads_compilesEachKeyOnce() throws Exception {
    KeyedCache<String> cache = instance();
    List<Callable<Boolean>> calls = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      String key = "key " + i / 8;
      calls.add(() -> cache.get(key, () -> compile(key)).equals(key));
    }
    ExecutorService threads = Executors.newFixedThreadPool(8);

    for (Future<Boolean> right : threads.invokeAll(calls)) {
      assertThat(right.get()).isTrue();
    }

    threads.shutdown();
    assertThat(compiles).hasValue(250);
    assertThat(fleet.entries()).hasSize(250);
  }

  @Test
  void get_compileThrows_keepsNothing() {
    KeyedCache<String> cache = instance();

    assertThatThrownBy(
            () ->
                cache.get(
                    "a",
                    () -> {
                      throw new IOException("no");
                    }))
        .isInstanceOf(IOException.class);

    assertThat(cache.get("a", () -> compile("yes"))).isEqualTo("yes");
  }

  @Test
  void get_cachedBytesDoNotLoad_compilesAndPublishesBetterOnes() {
    instance().get("a", () -> compile("words"));

    assertThat(numbers().get("a", () -> compile("7"))).isEqualTo(7);
    assertThat(numbers().get("a", () -> compile("8"))).isEqualTo(7);
  }

  @Test
  void get_cacheNeverAnswers_compilesHere() {
    KeyedCache<String> cache = new KeyedCache<>(new Bench(0), bytes -> new String(bytes, UTF_8));

    assertThat(cache.get("a", () -> compile("here"))).isEqualTo("here");
  }

  private KeyedCache<String> instance() {
    return new KeyedCache<>(fleet.connect(), bytes -> new String(bytes, UTF_8));
  }

  private KeyedCache<Integer> numbers() {
    return new KeyedCache<>(fleet.connect(), bytes -> Integer.valueOf(new String(bytes, UTF_8)));
  }

  private byte[] compile(String text) {
    compiles.incrementAndGet();
    return text.getBytes(UTF_8);
  }
}
