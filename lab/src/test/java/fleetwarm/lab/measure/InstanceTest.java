package fleetwarm.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Shell commands stand in for a service that echoes its requests, and for faulty ones. */
@Timeout(60)
final class InstanceTest {
  private static final Script REQUESTS = Script.of("hello\n", "pay 1 shard=10042\npay 2\n");
  private static final Script RESPONSES = Script.of("hello\n", "pay 1 shard=\1\2\3\4\5\npay 2\n");

  private static Outcome run(String shellCommand, int shard) throws Exception {
    try (Scratch scratch = new Scratch()) {
      Guest guest = new Guest(scratch.folder(), "Echo", 1, Oddity.NONE, shard);
      Instance instance =
          new Instance(
              scratch,
              List.of("sh", "-c", shellCommand),
              new Workload(guest, Mix.RETAIL, REQUESTS, RESPONSES),
              scratch.newFile(".json"));
      while (!instance.hasFailed() && instance.curve().speedBetween(0, 60) == 0) {
        Thread.sleep(10);
      }
      return instance.finish();
    }
  }

  @Test
  void finish_afterRightAnswers_hasNoFailure() throws Exception {
    Outcome outcome = run("cat", 10_042);

    assertThat(outcome.failure()).isNull();
    assertThat(outcome.answersChecked()).isGreaterThan(3);
  }

  @Test
  void finish_afterAWrongAnswer_showsBothLines() throws Exception {
    assertThat(run("tr 2 3", 10_043).failure())
        .isEqualTo("wrong answer 'pay 3' where the stock JVM says 'pay 2'");
  }

  @Test
  void finish_afterAnotherInstancesShard_fails() throws Exception {
    assertThat(run("cat", 10_043).failure()).contains("shard=10042", "shard=10043");
  }

  @Test
  void finish_withTheLastAnswerMissing_fails() throws Exception {
    assertThat(run("sed '$d'", 10_042).failure()).matches("[0-9]+ answers to [0-9]+ requests");
  }

  @Test
  void awaitLatenciesMs_behindAStall_countsFromWhenEachWasDue() throws Exception {
    try (Scratch scratch = new Scratch()) {
      Instance instance =
          new Instance(
              scratch,
              List.of("sh", "-c", "read a; echo $a; read b; sleep 0.3; echo $b; cat"),
              Load.overPipes(
                  REQUESTS, Answers.expecting(REQUESTS), new Timetable(scratch, 100, 0.1)),
              scratch.newFile(".json"));

      double[] latenciesMs = instance.awaitLatenciesMs();

      assertThat(instance.finish().failure()).isNull();
      assertThat(latenciesMs).hasSize(10);
      for (int request = 0; request < latenciesMs.length; request++) {
        assertThat(latenciesMs[request]).isGreaterThanOrEqualTo(300 - 10 * request);
      }
    }
  }

  @Test
  void finish_afterACrash_showsItsErrors() throws Exception {
    assertThat(run("echo out of luck >&2; exit 3", 10_042).failure())
        .contains("exit status 3", "out of luck");
  }
}
