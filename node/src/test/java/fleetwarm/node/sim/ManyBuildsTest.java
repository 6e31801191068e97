package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import fleetwarm.node.serve.Budgets;
import fleetwarm.node.serve.Service;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the nodes allocate shows their work, whatever else the machine does. */
class ManyBuildsTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int FEW = 1_100;
  private static final int MANY = 8 * FEW;

  private SimCluster cluster;
  private Service service;

  @Test
  void work_besideEightTimesTheBuilds_costsNoMore(@TempDir Path folder) {
    try (SimCluster started = new SimCluster(Budgets.STANDARD, folder)) {
      cluster = started;
      service = cluster.serviceOf(cluster.nodes.get(0)).service;
      Map<String, Long> few = costsWith(0, FEW);
      Map<String, Long> many = costsWith(FEW, MANY);

      System.out.printf("bytes beside %d builds: %s; beside %d: %s%n", FEW, few, MANY, many);
      assertThat(few).allSatisfy((work, bytes) -> assertThat(many.get(work)).isLessThan(2 * bytes));
    }
  }

  private Map<String, Long> costsWith(int first, int end) {
    seed(first, end);
    Request.Retire ask =
        new Request.Retire(Request.Retire.Step.ASK, fingerprint(0), 0, 0, 1, List.of());
    Map<String, Long> costs = new LinkedHashMap<>();
    long before = THREADS.getCurrentThreadAllocatedBytes();
    assertLists(1, new Request.Status("pay-" + first));
    costs.put("the first name", THREADS.getCurrentThreadAllocatedBytes() - before);
    costs.put("idling", bytesOf(() -> cluster.runFor(1_000)));
    costs.put("name", bytesOf(() -> assertLists(1, new Request.Status("pay-7"))));
    costs.put("digits", bytesOf(() -> assertLists(1, new Request.Status("0000000A"))));
    costs.put("page", bytesOf(() -> assertLists(9, new Request.StatusPage(fingerprint(end - 10)))));
    costs.put("retire", bytesOf(() -> assertThat(ask(ask)).isInstanceOf(Answer.Retiring.class)));
    costs.put("scrape", bytesOf(() -> assertThat(scrape()).isEqualTo("" + end)));
    return costs;
  }

  private static long bytesOf(Runnable work) {
    work.run(); // The first reads what has changed.
    long before = THREADS.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 20; i++) {
      work.run();
    }
    return (THREADS.getCurrentThreadAllocatedBytes() - before) / 20;
  }

  private void assertLists(int builds, Request request) {
    assertThat(((NodeStatus) ask(request)).builds()).hasSize(builds);
  }

  private Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    service.handle(request, new SimReply((answer, none) -> answers.add(answer)));
    return await(answers);
  }

  private String scrape() {
    List<String> texts = new ArrayList<>();
    service.scrape(
        (status, gauges) -> "" + gauges.builds(), () -> false, texts::add, refusal -> {});
    return await(texts);
  }

  /** Each takes equally long, so that the nodes' other work is the same. */
  private <T> T await(List<T> answers) {
    cluster.runFor(200);
    return answers.get(0);
  }

  private void seed(int first, int end) {
    Chunk code = Chunk.of(new byte[1]);
    for (SimNode node : cluster.nodes) {
      for (int number = first; number < end; number++) {
        Hash fingerprint = fingerprint(number);
        BuildId build = new BuildId(fingerprint, 0);
        Note name = new Note(Note.Kind.NAME, "pay-" + number, 1);
        node.store.putChunk(build, code);
        node.store.putChunk(build, name.chunk());
        Entry entry = Entry.of(new Label(fingerprint, "r", "", 1, 1), code.hash(), List.of());
        node.store.putEntries(build, List.of(entry, name.entry(fingerprint, "")));
      }
    }
    cluster.runFor(30_000);
  }

  private static Hash fingerprint(int number) {
    return Hash.wrap(
        ByteBuffer.allocate(Hash.BYTES).putInt(number + 1).putInt(31 * number).array());
  }
}
