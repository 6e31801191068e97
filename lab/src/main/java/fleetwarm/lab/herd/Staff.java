package fleetwarm.lab.herd;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.lab.net.Caller;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Sealer;
import io.netty.util.concurrent.EventExecutor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * A process of light followers of many builds, which are running already and so fetch no pack. It
 * prints a line once all follow. It is then told how many entries are due, and prints how many
 * deliveries are missing and the delays.
 */
@Command(name = "staff", hidden = true)
final class Staff implements Callable<Integer> {
  /** The instances of a rollout that have started before its seeding has ended. */
  private static final int FOLLOWERS_OF_A_NEW_BUILD = 2;

  private static final int TICK_MS = 50;

  @Parameters(index = "0")
  String addresses = "";

  @Parameters(index = "1")
  String keyFile = "";

  @Parameters(index = "2")
  int followers;

  @Parameters(index = "3")
  int builds;

  @Parameters(index = "4")
  int firstSeeded;

  @Parameters(index = "5")
  int seeded;

  private final Arrivals arrivals = new Arrivals();
  private final Delays ofOld = new Delays();
  private final Delays ofSeeded = new Delays();

  @Override
  public Integer call() throws IOException, InterruptedException {
    int[] counts = countsByBuild();
    List<Address> nodes = Address.parseList(addresses);
    Sealer sealer = new Sealer(FleetKey.read(Path.of(keyFile)));
    CountDownLatch following = new CountDownLatch(Arrays.stream(counts).sum());
    Random random = new Random();
    for (int i = 0; i < counts.length; i++) {
      int build = i < builds ? i : firstSeeded + i - builds;
      Hash fingerprint = Stage.fingerprint(build);
      LightFollower.Shared shared =
          new LightFollower.Shared(
              sealer,
              fingerprint,
              new SegmentIndex(fingerprint),
              i < builds ? ofOld : ofSeeded,
              (routine, arrival) -> arrivals.add(build, routine, arrival),
              following,
              new AtomicLong());
      for (int n = 0; n < counts[i]; n++) {
        LightFollower.running(shared, nodes, random.nextInt(nodes.size())).connect();
        Thread.sleep(n % 2);
      }
    }
    if (!following.await(Stage.PATIENCE_MS, TimeUnit.MILLISECONDS)) {
      throw new LabException(following.getCount() + " followers could not connect");
    }
    System.out.println("following");
    Delays lags = watchLoops();
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    long probes = Long.parseLong(in.readLine());
    long routines = Long.parseLong(in.readLine());
    String lag = lags.export();
    report(ofOld, probes * (counts[Traffic.POPULAR] + counts[Traffic.quietOf(builds)]));
    report(ofSeeded, routines * seeded * FOLLOWERS_OF_A_NEW_BUILD);
    System.out.println(lag);
    System.out.println(arrivals.export());
    // The rest of the scenario has these followers too.
    in.readLine();
    return 0;
  }

  /** How late this process's own threads are, which would pass for the nodes' delay. */
  private static Delays watchLoops() {
    Delays lags = new Delays();
    for (EventExecutor loop : Caller.LOOPS) {
      long[] lastMs = {System.currentTimeMillis()};
      Runnable tick =
          () -> {
            long nowMs = System.currentTimeMillis();
            lags.add(nowMs - lastMs[0] - TICK_MS, 1);
            lastMs[0] = nowMs;
          };
      var unused = loop.scheduleWithFixedDelay(tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    }
    return lags;
  }

  /** Every build has one. Of the others, the nth build has an nth as many as the first. */
  private int[] countsByBuild() {
    int[] counts = new int[builds + seeded];
    Arrays.fill(counts, FOLLOWERS_OF_A_NEW_BUILD);
    int others = Math.max(0, followers - builds - seeded * FOLLOWERS_OF_A_NEW_BUILD);
    double all = IntStream.rangeClosed(1, builds).mapToDouble(n -> 1.0 / n).sum();
    double share = 0;
    for (int i = 0; i < builds; i++) {
      long before = Math.round(share * others);
      share += 1 / all / (i + 1);
      counts[i] = 1 + (int) (Math.round(share * others) - before);
    }
    return counts;
  }

  private static void report(Delays delays, long expected) throws InterruptedException {
    delays.awaitTotal(expected);
    System.out.println(expected - delays.total());
    System.out.println(delays.export());
  }

  /** In the scenario's process: prints the delays of all, and fails if a delivery is missing. */
  static void collect(List<Child> crowds, Traffic traffic, int routines) throws IOException {
    for (Child crowd : crowds) {
      crowd.tell(traffic.probes() + "\n" + routines);
    }
    long missing = 0;
    for (String title : List.of("feed, other build", "feed, seeded build")) {
      Delays delays = new Delays();
      for (Child crowd : crowds) {
        missing += Math.abs(Long.parseLong(crowd.readLine()));
        delays.merge(crowd.readLine());
      }
      delays.print(title);
    }
    Delays lags = new Delays();
    for (Child crowd : crowds) {
      lags.merge(crowd.readLine());
      traffic.arrivals.merge(crowd.readLine());
    }
    lags.print("the load's own lag");
    traffic.arrivals.print();
    if (missing != 0) {
      throw new LabException(missing + " deliveries are missing, or came unasked");
    }
  }
}
