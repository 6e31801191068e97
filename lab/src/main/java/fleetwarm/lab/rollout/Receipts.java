package fleetwarm.lab.rollout;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The files in which seeders list their saved publishes, and the check that the cache has each. */
final class Receipts {
  /** For the cache to come back from the rollout's last fault. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);
  private static final int RETRY_MS = 200;
  private static final int WATCH_MS = 250;
  private static final int ASKERS = 6;

  private final Scratch scratch;

  /** For each file, the Unix milliseconds at which each of its sizes was first seen. */
  private final Map<Path, NavigableMap<Long, Long>> files = new LinkedHashMap<>();

  Receipts(Scratch scratch) {
    this.scratch = scratch;
    var unused =
        Executors.newSingleThreadScheduledExecutor(Receipts::daemon)
            .scheduleWithFixedDelay(this::noteSizes, 0, WATCH_MS, TimeUnit.MILLISECONDS);
  }

  /** For the JVM of one more seeder. */
  synchronized String newOption() throws IOException {
    Path file = scratch.newFile(".receipts");
    files.put(file, new TreeMap<>());
    return "-Dfleetwarm.receipts=" + file;
  }

  /** Takes the number of saved publishes that the seeders' statistics give. */
  synchronized Results.Audit audit(Cache cache, long reported, Clock clock)
      throws IOException, InterruptedException {
    List<String> receipts = new ArrayList<>();
    List<List<Double>> savedSeconds = new ArrayList<>();
    for (var file : files.entrySet()) {
      List<String> lines = Files.readAllLines(file.getKey());
      receipts.addAll(lines);
      if (!lines.isEmpty()) {
        savedSeconds.add(writtenAt(lines, file.getValue(), clock));
      }
    }
    List<String> problems = new ArrayList<>();
    if (receipts.size() < reported) {
      problems.add("seeders saved " + reported + " publishes, but named only " + receipts.size());
    }
    List<Background<List<String>>> askers = new ArrayList<>();
    for (int i = 0; i < ASKERS; i++) {
      List<String> part =
          receipts.subList(receipts.size() * i / ASKERS, receipts.size() * (i + 1) / ASKERS);
      askers.add(new Background<>("audit", () -> findLost(cache, part)));
    }
    Background.awaitAll(askers).forEach(problems::addAll);
    return new Results.Audit(savedSeconds, problems);
  }

  private static List<String> findLost(Cache cache, List<String> receipts)
      throws InterruptedException {
    List<String> problems = new ArrayList<>();
    try (var admin =
        new CacheAdmin(
            Address.parseList(cache.addresses()), FleetKey.read(cache.keyFile()), FETCH_TIMEOUT)) {
      for (String receipt : receipts) {
        if (!isThere(admin, receipt)) {
          problems.add("this saved entry is lost: " + receipt);
        }
      }
    } catch (IOException e) {
      problems.add("the cache cannot be asked for saved entries: " + e.getMessage());
    }
    return problems;
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "receipts");
    thread.setDaemon(true);
    return thread;
  }

  private synchronized void noteSizes() {
    files.forEach(
        (file, seen) -> seen.putIfAbsent(file.toFile().length(), System.currentTimeMillis()));
  }

  static List<Double> writtenAt(List<String> lines, NavigableMap<Long, Long> sizes, Clock clock) {
    List<Double> seconds = new ArrayList<>();
    long size = 0;
    for (String line : lines) {
      size += line.length() + 1;
      Map.Entry<Long, Long> seen = sizes.ceilingEntry(size);
      seconds.add(seen == null ? clock.now() : clock.at(seen.getValue()));
    }
    return seconds;
  }

  /** It asks again only while the cache cannot say. An answer of "absent" is final. */
  private static boolean isThere(CacheAdmin admin, String receipt)
      throws IOException, InterruptedException {
    String[] words = receipt.split(" ");
    Hash build = Hash.parse(words[0]);
    Hash name = Hash.parse(words[1]);
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        Answer.Found found = admin.fetch(build, name);
        if (found.entries().isEmpty() && found.truncated()) {
          throw new IOException("members are missing");
        }
        found.check(build);
        return found.entries().stream().anyMatch(entry -> entry.name().equals(name));
      } catch (IOException e) {
        if (System.nanoTime() > deadlineNs) {
          throw e;
        }
        Thread.sleep(RETRY_MS);
      }
    }
  }
}
