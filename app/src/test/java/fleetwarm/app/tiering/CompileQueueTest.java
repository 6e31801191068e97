package fleetwarm.app.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Turn;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CompileQueueTest {
  private final CompileQueue queue = new CompileQueue();
  private long serial;

  @Test
  void poll_takesTheHottestBandByLot_ofThoseWhoseTurnHasCome() {
    CompileRequest cool = add(1, 0, 0);
    CompileRequest highLot = add(2, 9, 0);
    CompileRequest lowLot = add(2, 3, 0);
    CompileRequest waiting = add(5, 0, 100);

    assertThat(List.of(queue.poll(99), queue.poll(99), queue.poll(100), queue.poll(100)))
        .containsExactly(lowLot, highLot, waiting, cool);
    assertThat(queue.poll(100)).isNull();
  }

  @Test
  void replace_requestThatTheCompilerHasTaken_queuesNothing() {
    CompileRequest taken = add(1, 0, 0);
    queue.poll(0);

    assertThat(queue.replace(taken, request(2, 0, 0))).isFalse();
    assertThat(queue.size()).isZero();
  }

  @Test
  void take_waitsForTheTurn() throws InterruptedException {
    CompileRequest request = add(1, 0, System.nanoTime() + 20_000_000);

    assertThat(queue.take()).isSameAs(request);
    assertThat(System.nanoTime() - request.turn().notBeforeNs()).isNotNegative();
    assertThat(queue.take()).isNull();
  }

  /** With a scan for each step, this would take hours. */
  @Test
  @Timeout(60)
  void queue_ofHalfAMillion_isWorkedOff() {
    List<CompileRequest> requests = new ArrayList<>();
    for (int i = 0; i < 500_000; i++) {
      requests.add(add(i % 5, (int) (i * 7_919L % 100_003), 0));
    }
    int taken = 0;
    for (CompileRequest request : requests) {
      taken += (queue.cancel(request) ? 1 : 0) + (queue.poll(0) == null ? 0 : 1);
    }

    assertThat(taken).isEqualTo(requests.size());
  }

  private CompileRequest add(int band, int lot, long notBeforeNs) {
    CompileRequest request = request(band, lot, notBeforeNs);
    queue.add(request);
    return request;
  }

  private CompileRequest request(int band, int lot, long notBeforeNs) {
    return new CompileRequest(
        null, 0, null, new Turn(notBeforeNs, 1, lot, Grade.FULL), band, serial++);
  }
}
