package fleetwarm.lab.rollout;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Job;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.stock.Seeder;
import fleetwarm.lab.stock.StockSample;
import fleetwarm.lab.support.Background;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A fleet of stock JVMs. Only those that may seed hold a key that can publish. */
final class StockFleet implements Fleet {
  private final Jvm jvm;
  private final List<String> fleetwarmOptions;
  private final Map<Member.Variant, Checked> byVariant = new HashMap<>();
  private final Receipts receipts;

  StockFleet(
      StockSample sample, Size size, JvmOptions jvms, Workspace workspace, List<Member> members)
      throws IOException, InterruptedException {
    jvm = jvms.jvm(workspace);
    fleetwarmOptions = jvms.fleetwarmOptions();
    receipts = new Receipts(jvm.scratch());
    Oracle oracle = jvms.oracle(workspace);
    List<Member.Variant> variants = members.stream().map(Member::variant).distinct().toList();
    Semaphore cores = new Semaphore(Runtime.getRuntime().availableProcessors());
    List<Background<Checked>> checks = new ArrayList<>();
    for (Member.Variant variant : variants) {
      Job job = sample.job(workspace, size, variant.traffic(), variant.oddity(), variant.build());
      cores.acquire();
      checks.add(new Background<>("oracle", () -> check(job, oracle, cores)));
    }
    List<Checked> checked = Background.awaitAll(checks);
    for (int i = 0; i < variants.size(); i++) {
      byVariant.put(variants.get(i), checked.get(i));
    }
  }

  private static Checked check(Job job, Oracle oracle, Semaphore cores)
      throws IOException, InterruptedException {
    try {
      return oracle.check(job);
    } finally {
      cores.release();
    }
  }

  @Override
  public Instance cached(Member member, Cores core, Cache cache) throws IOException {
    List<String> options = options(member);
    if (!member.maySeed()) {
      return jvm.on(core.pinToAll()).cached(work(member), forReaders(cache), options);
    }
    options.add(member.seeding() == Member.Seeding.ALWAYS ? "--seed" : "--auto-seed");
    return seeder(core).cached(work(member), cache, options);
  }

  @Override
  public Instance cacheFree(Member member, Cores core) throws IOException {
    return jvm.on(core.pinToAll()).plain(work(member));
  }

  @Override
  public List<Outcome> seed(
      List<Member> members,
      List<Cores> cores,
      Cache cache,
      Patience patience,
      Consumer<Instance> watcher)
      throws IOException, InterruptedException {
    Duration limit = Duration.ofSeconds((long) patience.mostSeconds());
    List<Background<Outcome>> canaries = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      var canary =
          new Seeder(seeder(cores.get(i)), work(members.get(i)), cache, options(members.get(i)));
      watcher.accept(canary.instance());
      canaries.add(new Background<>("canary", () -> canary.await(limit)));
    }
    List<Outcome> outcomes = new ArrayList<>();
    for (Background<Outcome> canary : canaries) {
      outcomes.add(canary.await());
    }
    return outcomes;
  }

  @Override
  public Results.Audit audit(Cache cache, List<Run> runs, Clock clock)
      throws IOException, InterruptedException {
    double reported =
        runs.stream()
            .mapToDouble(run -> run.outcome().statistic("published_saved"))
            .filter(Double::isFinite)
            .sum();
    return receipts.audit(cache, (long) reported, clock);
  }

  private Jvm seeder(Cores core) throws IOException {
    return jvm.on(core.pinToAll()).withOptions(receipts.newOption());
  }

  private Cache forReaders(Cache cache) throws IOException {
    Path file = jvm.scratch().folder().resolve("reader.key");
    if (!Files.exists(file)) {
      FleetKey.read(cache.keyFile()).forReaders().create(file);
    }
    return new Cache(cache.addresses(), file);
  }

  private List<String> options(Member member) {
    List<String> options = new ArrayList<>(fleetwarmOptions);
    options.addAll(List.of("--cohort", member.variant().traffic().mix().cohort()));
    return options;
  }

  private Checked work(Member member) {
    return requireNonNull(byVariant.get(member.variant()));
  }
}
