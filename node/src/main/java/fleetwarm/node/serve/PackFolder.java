package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the packs of large builds on disk, where they outlast their channels and the process. A
 * pack is written as a draft, gets its name once it is whole, and never changes. It is not synced:
 * its reader checks all of it, and it can be made again. Any thread may call. None waits for the
 * disk while it holds the lock.
 */
final class PackFolder {
  /** Packs go while less is free, which is long before the node would refuse a publish. */
  static final long SPARE_BYTES = 4 * Quotas.RESERVE_BYTES;

  /** A reader can name any number of cohorts. The packs of further ones are not stored. */
  private static final int COHORTS_PER_BUILD = 8;

  /** The fingerprint, the epoch, the cohort's hash, and a number that grows with each pack. */
  private static final Pattern NAME =
      Pattern.compile("([0-9a-f]{64})\\.([0-9]{1,18})\\.([0-9a-f]{1,16})\\.([0-9]{1,18})");

  /** After a draft has failed, packs are served from unnamed files for so long. */
  private static final long UNUSABLE_MS = 60_000;

  private static final String DRAFT = "draft.";

  private final Path folder;
  private final long limitBytes;
  private final LongSupplier freeBytes;
  private final LongSupplier clockMs;
  private final Waits waits;

  /** Each build's packs, the oldest first. */
  private final Map<BuildId, List<StoredPack>> packs = new HashMap<>();

  private long bytes;
  private long lastNumber;
  private volatile long unusableUntilMs = Long.MIN_VALUE;

  PackFolder(
      Path folder, long limitBytes, LongSupplier freeBytes, LongSupplier clockMs, Waits waits) {
    this.folder = folder;
    this.limitBytes = limitBytes;
    this.freeBytes = freeBytes;
    this.clockMs = clockMs;
    this.waits = waits;
    waits.begin();
    File[] files = folder.toFile().listFiles();
    for (File file : files == null ? new File[0] : files) {
      waits.begin();
      list(file);
    }
    waits.end();
  }

  private void list(File file) {
    Matcher name = NAME.matcher(file.getName());
    if (name.matches()) {
      BuildId build = new BuildId(Hash.parse(name.group(1)), Long.parseLong(name.group(2)));
      long number = Long.parseLong(name.group(4));
      add(new StoredPack(build, name.group(3), number, file.toPath(), file.length(), clockMs));
    } else if (file.getName().startsWith(DRAFT)) {
      delete(file.toPath());
    }
  }

  private synchronized void add(StoredPack pack) {
    List<StoredPack> its = packs.computeIfAbsent(pack.build, first -> new ArrayList<>());
    its.add(pack);
    its.sort(Comparator.comparingLong(each -> each.number));
    bytes += pack.bytes;
    lastNumber = Math.max(lastNumber, pack.number);
  }

  private static String tagOf(String cohort) {
    return Long.toHexString(Hash.of(cohort.getBytes(UTF_8)).prefix());
  }

  /** The oldest first. All but the last are kept only for downloads that have begun. */
  List<StoredPack> of(BuildId build, String cohort) {
    String tag = tagOf(cohort);
    return of(build).stream().filter(pack -> pack.cohortTag.equals(tag)).toList();
  }

  synchronized List<StoredPack> of(BuildId build) {
    return List.copyOf(packs.getOrDefault(build, List.of()));
  }

  synchronized List<StoredPack> all() {
    return packs.values().stream().flatMap(List::stream).toList();
  }

  synchronized long bytes() {
    return bytes;
  }

  /** Whether a pack of the cohort would be stored, if need be in place of the least used ones. */
  boolean takes(BuildId build, String cohort) {
    long cohorts = of(build).stream().map(pack -> pack.cohortTag).distinct().count();
    return (cohorts < COHORTS_PER_BUILD || !of(build, cohort).isEmpty())
        && freeBytes.getAsLong() > SPARE_BYTES - bytes()
        && clockMs.getAsLong() >= unusableUntilMs;
  }

  /** A draft could not be written. The folder may lie on another disk than all else. */
  void noteUnusable() {
    unusableUntilMs = clockMs.getAsLong() + UNUSABLE_MS;
  }

  /** What can be added before any pack has to go; negative if some have to go now. */
  long roomBytes() {
    return Math.min(limitBytes - bytes(), freeBytes.getAsLong() - SPARE_BYTES);
  }

  /** The name for a new pack while it is being written. */
  synchronized Path draft() {
    return folder.resolve(DRAFT + ++lastNumber);
  }

  /** Gives a whole draft its name. */
  StoredPack store(Path draft, PackLabel label) throws IOException {
    BuildId build = label.build().id();
    String tag = tagOf(label.cohort());
    long number = nextNumber();
    Path path =
        folder.resolve(build.fingerprint() + "." + build.epoch() + "." + tag + "." + number);
    waits.begin();
    try {
      long size = Files.size(draft);
      Files.move(draft, path);
      StoredPack pack = new StoredPack(build, tag, number, path, size, clockMs);
      pack.noteMade(label);
      add(pack);
      return pack;
    } finally {
      waits.end();
    }
  }

  private synchronized long nextNumber() {
    return ++lastNumber;
  }

  /** Deletes the packs of retired builds and those that are replaced, then the least used. */
  void trim(Predicate<BuildId> isRetired) {
    for (StoredPack pack : all()) {
      if (isRetired.test(pack.build) || (isReplaced(pack) && !pack.mayBeResumed())) {
        remove(pack);
      }
    }
    long surplusBytes = bytes() == 0 ? 0 : -roomBytes();
    if (surplusBytes > 0) {
      for (StoredPack pack : StoredPack.leastUsedFirst(all())) {
        if (surplusBytes > 0) {
          remove(pack);
          surplusBytes -= pack.bytes;
        }
      }
    }
  }

  private boolean isReplaced(StoredPack pack) {
    return of(pack.build).stream()
        .anyMatch(other -> other.number > pack.number && other.cohortTag.equals(pack.cohortTag));
  }

  /** Whoever has it open reads on. */
  void remove(StoredPack pack) {
    synchronized (this) {
      List<StoredPack> its = packs.get(pack.build);
      if (its == null || !its.remove(pack)) {
        return;
      }
      bytes -= pack.bytes;
      if (its.isEmpty()) {
        packs.remove(pack.build);
      }
    }
    delete(pack.path);
  }

  /** A file that stays is found again at the next start. */
  void delete(Path file) {
    waits.begin();
    var unused = file.toFile().delete();
    waits.end();
  }
}
