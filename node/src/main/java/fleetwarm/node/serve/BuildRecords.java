package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.StandIns;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BuildRecord}s of a node, and which of them an answer has room for. Any thread may call
 * it.
 */
final class BuildRecords {
  /** What the builds of one service may take of a status, whose frame all services share. */
  private static final long SERVICE_BYTES = 2 << 20;

  private static final long PAGE_BYTES = 2 << 20;
  private static final long PAGE_MS = 500;

  /** The builds that a status has room for, and the owners of those that it has not. */
  record Selection(List<BuildRecord> builds, Set<String> crowdedOwners) {}

  private final Kinship kinship;
  private final BuildCache<BuildRecord> records;
  private final BuildCache<Traits> traits;
  private final BuildCache<Long> counts;

  BuildRecords(Shelf shelf) {
    records =
        new BuildCache<>(
            40 << 20, build -> BuildRecord.read(shelf, build), each -> 2 * each.statusBytes());
    traits =
        new BuildCache<>(
            16 << 20,
            build -> BuildRecord.readTraits(shelf, build),
            each -> 2L * each.text().length());
    counts = new BuildCache<>(16 << 20, build -> BuildRecord.countCode(shelf, build), each -> 0);
    kinship = new Kinship(shelf, records::of);
  }

  BuildRecord of(Holding build) {
    return records.of(build);
  }

  /** Cheaper than the build's record. */
  long codeEntries(Holding build) {
    return build.entries() == 0 ? 0 : counts.of(build);
  }

  /** Of each service it takes the first builds, until their notes have filled its share. */
  Selection select(List<Holding> builds) {
    return select(builds, any -> true, all -> false);
  }

  private Selection select(
      List<Holding> builds, Predicate<BuildRecord> isWanted, LongPredicate isEnough) {
    long allBytes = 0;
    Selection selection = new Selection(new ArrayList<>(), new HashSet<>());
    Map<String, Long> taken = new HashMap<>();
    for (Holding build : builds.stream().filter(BuildRecords::isListed).toList()) {
      String owner = Scope.ownerOf(build.id().fingerprint());
      boolean isOver = isEnough.test(allBytes);
      if (!isOver && (owner.isEmpty() || taken.getOrDefault(owner, 0L) < SERVICE_BYTES)) {
        BuildRecord record = of(build);
        allBytes++; // Even one that is not wanted has taken time.
        if (isWanted.test(record)) {
          taken.merge(owner, record.statusBytes(), Long::sum);
          allBytes += record.statusBytes();
          selection.builds().add(record);
        }
      } else if (isOver || build.bytes() > 0) {
        selection.crowdedOwners().add(owner.isEmpty() ? "no service's mark" : owner);
      }
    }
    return selection;
  }

  private static boolean isListed(Holding build) {
    return !StandIns.include(build.id().fingerprint());
  }

  /** For a caller that asks for pages if any is left out, so all services together get little. */
  Selection selectBeforePages(Request.Status asked, List<Holding> builds, LongSupplier clockMs) {
    return select(builds, record -> asked.covers(record.notes()), fills(2 * PAGE_BYTES, clockMs));
  }

  /** Notes that must come from the disk end a page sooner, since a caller waits only so long. */
  private static LongPredicate fills(long pageBytes, LongSupplier clockMs) {
    long endMs = clockMs.getAsLong() + PAGE_MS;
    return bytes -> bytes >= pageBytes || (bytes > 0 && clockMs.getAsLong() >= endMs);
  }

  /** The builds that follow one in the order of fingerprints, until their notes fill a page. */
  Selection pageAfter(@Nullable Hash last, List<Holding> builds, LongSupplier clockMs) {
    List<Holding> rest =
        builds.stream()
            .filter(BuildRecords::isListed)
            .filter(build -> last == null || build.id().fingerprint().compareTo(last) > 0)
            .sorted(Comparator.comparing(build -> build.id().fingerprint()))
            .toList();
    List<BuildRecord> page = new ArrayList<>();
    LongPredicate isFull = fills(PAGE_BYTES, clockMs);
    for (long taken = 0; page.size() < rest.size() && !isFull.test(taken); ) {
      BuildRecord next = of(rest.get(page.size()));
      page.add(next);
      taken += next.statusBytes();
    }
    return new Selection(page, Set.of());
  }

  /** The builds of this one's owner and a program, as far as a status has room for them. */
  List<BuildRecord> kinOf(Hash fingerprint, String program) {
    return select(kinship.ofProgram(fingerprint, program)).builds();
  }

  /**
   * Of equally near builds of its service it takes the one that was named last, and then the
   * largest.
   */
  Answer.Nearest nearest(Request.Nearest request) {
    record Seeded(BuildRecord build, Traits traits) {}
    return select(kinship.near(request.fingerprint(), request.traits())).builds().stream()
        .filter(
            build -> build.codeEntries() > 0 && !build.fingerprint().equals(request.fingerprint()))
        .map(build -> new Seeded(build, traits.of(build.held())))
        .filter(each -> each.traits.hasParts())
        .min(
            Comparator.comparing(Seeded::traits, request.traits()::compareDistance)
                .thenComparingLong(each -> -each.build.notes().lastNamedAtS())
                .thenComparingLong(each -> -each.build.codeEntries()))
        .map(
            each ->
                new Answer.Nearest(
                    each.build.fingerprint(), each.build.notes().name(), each.traits))
        .orElse(new Answer.Nearest(request.fingerprint(), "", Traits.NONE));
  }
}
