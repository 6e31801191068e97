package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link BuildRecord}s of a node, and which of them an answer has room for. Any thread may call
 * it.
 */
final class BuildRecords {
  /** What the builds of one service may take of a list, whose room all services share. */
  private static final long SERVICE_BYTES = 2 << 20;

  final Kinship kinship;

  private final BuildCache<BuildRecord> records;
  private final BuildCache<Traits> traits;

  BuildRecords(Shelf shelf) {
    records =
        new BuildCache<>(
            40 << 20, build -> BuildRecord.read(shelf, build), each -> 2 * each.statusBytes());
    traits =
        new BuildCache<>(
            16 << 20,
            build -> BuildRecord.readTraits(shelf, build),
            each -> 2L * each.text().length());
    kinship = new Kinship(shelf, records::of);
  }

  BuildRecord of(Holding build) {
    return records.of(build);
  }

  /** Of each service it takes the first builds, until their notes have filled its share. */
  List<BuildRecord> select(List<Holding> builds) {
    List<BuildRecord> selected = new ArrayList<>();
    Map<String, Long> taken = new HashMap<>();
    for (Holding build : builds.stream().filter(Statuses::isListed).toList()) {
      String owner = Scope.ownerOf(build.id().fingerprint());
      if (owner.isEmpty() || taken.getOrDefault(owner, 0L) < SERVICE_BYTES) {
        BuildRecord record = of(build);
        taken.merge(owner, record.statusBytes(), Long::sum);
        selected.add(record);
      }
    }
    return selected;
  }

  /** The builds of this one's owner and a program, as far as a status has room for them. */
  List<BuildRecord> kinOf(Hash fingerprint, String program) {
    return select(kinship.ofProgram(fingerprint, program));
  }

  /**
   * Of equally near builds of its service it takes the one that was named last, and then the
   * largest.
   */
  Answer.Nearest nearest(Request.Nearest request) {
    record Seeded(BuildRecord build, Traits traits) {}
    return select(kinship.near(request.fingerprint(), request.traits())).stream()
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
