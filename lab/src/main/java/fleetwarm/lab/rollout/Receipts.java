package fleetwarm.lab.rollout;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The files in which seeders list their saved publishes, and the check that the cache has each. */
final class Receipts {
  /** For the cache to come back from the rollout's last fault. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);
  private static final int RETRY_MS = 200;

  private final Scratch scratch;
  private final List<Path> files = new ArrayList<>();

  Receipts(Scratch scratch) {
    this.scratch = scratch;
  }

  /** For the JVM of one more seeder. */
  String newOption() throws IOException {
    Path file = scratch.newFile(".receipts");
    files.add(file);
    return "-Dfleetwarm.receipts=" + file;
  }

  /** Takes the number of saved publishes that the seeders' statistics give. */
  Results.Audit audit(Cache cache, long reported) throws IOException, InterruptedException {
    List<String> receipts = new ArrayList<>();
    for (Path file : files) {
      receipts.addAll(Files.readAllLines(file));
    }
    List<String> problems = new ArrayList<>();
    if (receipts.size() < reported) {
      problems.add("seeders saved " + reported + " publishes, but named only " + receipts.size());
    }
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
    return new Results.Audit(receipts.size(), problems);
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
