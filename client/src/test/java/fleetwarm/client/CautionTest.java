package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.ModelCache.Asked;
import fleetwarm.client.ModelCache.Health;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower of five nodes that are all late or full, in simulated time. */
class CautionTest {
  private static final int PROMISED_MS = 2_000;

  private final ModelCache cache = new ModelCache(5, 1);

  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_500})
  void allNodesAreLate_forMinutes_seldomCallsAnother(int answerMs) {
    beLate(answerMs);
    cache.requests.clear();
    cache.runFor(120_000);

    long moves =
        IntStream.range(1, cache.requests.size())
            .filter(i -> cache.requests.get(i).node() != cache.requests.get(i - 1).node())
            .count();
    assertThat(moves).isLessThan(60);
  }

  @Test
  void allNodesWereLate_andArePromptAgain_goesBackToLongPolls() {
    beLate(2_000);
    cache.nodes.forEach(node -> node.answerMs = 2);
    cache.runFor(5_000);

    assertThat(lastRequest().follow().waitMs()).isGreaterThan(2_000);
  }

  @Test
  void allNodesWereLate_andItsOwnStaysSo_leavesThatOne() {
    beLate(2_000);
    int own = lastRequest().node();
    cache.nodes.forEach(node -> node.answerMs = 2);
    cache.nodes.get(own).answerMs = 2_000;
    cache.nodes.get((own + 1) % 5).health = Health.HANGS;
    cache.runFor(12_000);
    cache.save(1, 100);

    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_500, 3_500})
  void allNodesHung_andAMinorityHangsRightAfter_bringsAnEntryInTime(int hangMs) {
    cache.runFor(10_000);
    cache.nodes.forEach(node -> node.health = Health.HANGS);
    cache.runFor(hangMs);
    cache.nodes.forEach(node -> node.health = Health.WELL);
    cache.runFor(100);
    int own = lastRequest().node();
    cache.nodes.get(own).health = Health.HANGS;
    cache.nodes.get((own + 1) % 5).health = Health.HANGS;
    cache.save(1, 100);

    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(PROMISED_MS);
  }

  @Test
  void allNodesAreFull_andRefuseOnce_asksAgainSoonButNotForEver() {
    cache.runFor(60_000);
    cache.nodes.forEach(
        node -> {
          node.health = Health.REFUSES;
          node.isFull = true;
          node.delayMs = 1_000;
        });
    cache.runFor(20);
    cache.nodes.forEach(node -> node.health = Health.WELL);
    cache.save(1, 100);
    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(300);

    cache.nodes.forEach(node -> node.health = Health.REFUSES);
    cache.runFor(30_000);
    cache.requests.clear();
    cache.runFor(60_000);
    assertThat(cache.requests).hasSizeLessThan(250);
  }

  private void beLate(int answerMs) {
    cache.runFor(10_000);
    for (ModelCache.Node node : cache.nodes) {
      node.answerMs = answerMs;
      node.losesHeartbeats = true;
    }
    cache.runFor(30_000);
  }

  private Asked lastRequest() {
    return cache.requests.get(cache.requests.size() - 1);
  }
}
