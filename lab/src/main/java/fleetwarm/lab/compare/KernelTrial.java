package fleetwarm.lab.compare;

import fleetwarm.lab.measure.Dialogue;
import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Job;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Work;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times the kernels of one seeder. A warm instance and a plain one share a core, and get the same
 * requests in turn, so whatever slows one slows the other.
 */
final class KernelTrial {
  private static final long SEEDERS_REQUEST_NS = 500_000;
  private static final long TIMED_REQUEST_NS = 15_000_000;
  private static final int SEEDERS_ROUNDS = 50;
  private static final int TIMED_ROUNDS = 21;
  private static final int FIRST_TIMED_CALL = -(1 << 30);
  private static final int SPREAD_OF_CALLS = 1 << 24;

  /** A process, and the number of batches that it takes a given time for. */
  private static final class Runner {
    private final Dialogue dialogue = new Dialogue();
    private final Map<String, Double> batchNs = new LinkedHashMap<>();

    int batches(String kernel, long ns) {
      return (int) Math.max(1, ns / batchNs.getOrDefault(kernel, Double.MAX_VALUE));
    }

    Dialogue.Reply ask(String kernel, int from, int batches) throws IOException {
      Dialogue.Reply reply = dialogue.ask(kernel + " " + from + " " + batches);
      batchNs.put(kernel, (double) reply.ns() / batches);
      return reply;
    }
  }

  private final Jvm jvm;
  private final Path jar;
  private final List<String> kernels;

  KernelTrial(Jvm jvm, Path jar, List<String> kernels) {
    this.jvm = jvm;
    this.jar = jar;
    this.kernels = kernels;
  }

  static List<String> names(Jvm jvm, Path jar) throws IOException, InterruptedException {
    var dialogue = new Dialogue();
    Instance plain = jvm.plain(Work.of(job(jar, List.of()), address -> dialogue));
    List<String> names = List.of(dialogue.ask("names").answer().split(" "));
    plain.finish().orThrow();
    return names;
  }

  /** Returns each kernel's speed, as a share of plain java's. */
  Map<String, Double> run(Variant variant, double warmUpSeconds, Duration seedingLimit)
      throws IOException, InterruptedException {
    Nodes node = Nodes.startOne(jvm.scratch(), variant.launcher());
    variant.seed(jvm, seedersWork(), node.cache(), List.of(), seedingLimit);

    var plain = new Runner();
    var warm = new Runner();
    Instance plainJvm = jvm.plain(work(plain));
    Instance warmJvm = variant.start(jvm, work(warm), node.cache(), List.of());
    try {
      for (long spentNs = 0; spentNs < warmUpSeconds * 1e9; ) {
        for (String kernel : kernels) {
          spentNs += pair(kernel, plain, warm)[1];
        }
      }
      Map<String, Double> shares = shares(plain, warm);
      plainJvm.finish().orThrow();
      System.err.println(variant.name() + ": " + warmJvm.finish().orThrow().statistics());
      return shares;
    } catch (LabException | IOException e) {
      throw new LabException(e.getMessage() + "\n" + plainJvm.messages() + warmJvm.messages());
    } finally {
      node.killAll();
    }
  }

  private Map<String, Double> shares(Runner plain, Runner warm) throws IOException {
    double[][] ratios = new double[kernels.size()][TIMED_ROUNDS];
    for (int round = 0; round < TIMED_ROUNDS; round++) {
      for (int k = 0; k < kernels.size(); k++) {
        long[] ns = pair(kernels.get(k), plain, warm);
        ratios[k][round] = (double) ns[0] / ns[1];
      }
    }
    Map<String, Double> shares = new LinkedHashMap<>();
    for (int k = 0; k < kernels.size(); k++) {
      shares.put(kernels.get(k), Figures.median(Arrays.stream(ratios[k])));
    }
    return shares;
  }

  /** Sends both one new request, compares their answers, and returns their times. */
  private static long[] pair(String kernel, Runner plain, Runner warm) throws IOException {
    int from = FIRST_TIMED_CALL + ThreadLocalRandom.current().nextInt(SPREAD_OF_CALLS);
    int batches =
        Math.min(
            plain.batches(kernel, TIMED_REQUEST_NS), warm.batches(kernel, 4 * TIMED_REQUEST_NS));
    Dialogue.Reply right = plain.ask(kernel, from, batches);
    Dialogue.Reply given = warm.ask(kernel, from, batches);
    if (!given.answer().equals(right.answer())) {
      throw new LabException(
          "wrong answer %s to '%s %d %d', where plain java says %s"
              .formatted(given.answer(), kernel, from, batches, right.answer()));
    }
    return new long[] {right.ns(), given.ns()};
  }

  /** Requests of about equal cost, and plain java's answers to them. */
  private Checked seedersWork() throws IOException, InterruptedException {
    var plain = new Runner();
    Instance plainJvm = jvm.plain(work(plain));
    var requests = new StringBuilder();
    var answers = new StringBuilder();
    for (String kernel : kernels) {
      // Enough to have it compiled, since its cost in the interpreter says little.
      for (int round = 0; round < SEEDERS_ROUNDS; round++) {
        plain.ask(kernel, 0, plain.batches(kernel, 8 * SEEDERS_REQUEST_NS));
      }
    }
    for (int round = 0; round < SEEDERS_ROUNDS; round++) {
      for (String kernel : kernels) {
        int from = ThreadLocalRandom.current().nextInt(SPREAD_OF_CALLS);
        int batches = plain.batches(kernel, SEEDERS_REQUEST_NS);
        requests.append("%s %d %d\n".formatted(kernel, from, batches));
        answers.append(plain.ask(kernel, from, batches).answer()).append('\n');
      }
    }
    plainJvm.finish().orThrow();
    return new Checked(job(jar, List.of(Script.of("", requests))), List.of(Script.of("", answers)));
  }

  private Work work(Runner runner) {
    return Work.of(job(jar, List.of()), address -> runner.dialogue);
  }

  private static Job job(Path jar, List<Script> requests) {
    // Netty would otherwise leave Unsafe alone on JDK 25, unlike most that is in service.
    List<String> arguments = List.of("--sun-misc-unsafe-memory-access=allow", "-jar", "" + jar);
    return new Job(List.of(), arguments, requests, jar);
  }
}
