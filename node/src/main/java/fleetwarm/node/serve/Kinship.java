package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds builds by what their notes say, without a look at all others. It lists each owner's builds
 * by program and by release, and all builds by name and by service. It reads only those that have
 * changed since the last question. Any thread may call it.
 */
final class Kinship {
  /** Of each kind of kin, so many of the latest can be a build's nearest. */
  static final int LATEST = 32;

  private enum Tie {
    OWNER,
    PROGRAM,
    RELEASE,
    NAME,
    SERVICE
  }

  private record Family(String owner, Tie tie, String text) {
    static Family of(Hash build, Tie tie, String text) {
      return new Family(Scope.ownerOf(build), tie, text);
    }

    /** A build can mention many long names, so only their hashes are kept. */
    static Family named(String name) {
      return new Family("", Tie.NAME, Integer.toHexString(name.hashCode()));
    }
  }

  /** How many builds have code, and how many entries that is. */
  record Sums(long builds, long entries) {}

  private record Member(long lastSequence, long codeEntries, List<Family> families) {}

  private final Shelf shelf;
  private final Function<Holding, BuildRecord> records;

  /** Each family's builds, by their last record in the log. */
  private final Map<Family, NavigableMap<Long, Hash>> families = new HashMap<>();

  private final Map<Hash, Member> members = new HashMap<>();
  private final Set<Family> services = new HashSet<>();
  private final Changes changes;
  private Sums sums = new Sums(0, 0);

  Kinship(Shelf shelf, Function<Holding, BuildRecord> records) {
    this.shelf = shelf;
    this.records = records;
    changes = new Changes(shelf, this::renew);
  }

  /** The builds of this one's owner that have saved code for a program, the latest first. */
  synchronized List<Holding> ofProgram(Hash build, String program) {
    changes.catchUp();
    return latestOf(Family.of(build, Tie.PROGRAM, program)).map(shelf::build).toList();
  }

  /** The latest builds of its owner with its release, with its program, and of all. */
  synchronized List<Holding> near(Hash build, Traits traits) {
    changes.catchUp();
    return Stream.of(
            Family.of(build, Tie.RELEASE, traits.release()),
            Family.of(build, Tie.PROGRAM, Objects.toString(traits.get(Traits.MAIN_CLASS), "")),
            Family.of(build, Tie.OWNER, ""))
        .flatMap(family -> latestOf(family).limit(LATEST))
        .distinct()
        .map(shelf::build)
        .toList();
  }

  /** Reads changes ahead, so that no question has to read all builds while the node is busy. */
  synchronized void readAhead(BooleanSupplier isOverdue) {
    var unused = changes.catchUpUnless(isOverdue);
  }

  /**
   * The builds of any owner that may mention a name; null if it could not read the changes in time.
   */
  synchronized @Nullable List<Holding> mentioning(String name, BooleanSupplier isOverdue) {
    return changes.catchUpUnless(isOverdue)
        ? latestOf(Family.named(name)).map(shelf::build).toList()
        : null;
  }

  synchronized List<Hash> latestOfEachService() {
    changes.catchUp();
    services.removeIf(service -> !families.containsKey(service));
    return services.stream().flatMap(service -> latestOf(service).limit(1)).toList();
  }

  synchronized Sums sums() {
    changes.catchUp();
    return sums;
  }

  private Stream<Hash> latestOf(Family family) {
    return families
        .getOrDefault(family, Collections.emptyNavigableMap())
        .descendingMap()
        .values()
        .stream();
  }

  private void renew(Holding build) {
    forget(build.id().fingerprint());
    if (build.entries() > 0 && Statuses.isListed(build)) {
      enter(build.id().fingerprint(), records.apply(build));
    }
  }

  private void count(Member member, int sign) {
    long entries = sign * member.codeEntries();
    sums = new Sums(sums.builds() + Long.signum(entries), sums.entries() + entries);
  }

  private void forget(Hash build) {
    Member member = members.remove(build);
    if (member != null) {
      count(member, -1);
      for (Family family : member.families()) {
        families.computeIfPresent(
            family,
            (same, all) -> all.remove(member.lastSequence(), build) && all.isEmpty() ? null : all);
      }
    }
  }

  private void enter(Hash build, BuildRecord record) {
    List<Family> its = new ArrayList<>();
    record.notes().programs().forEach(program -> its.add(Family.of(build, Tie.PROGRAM, program)));
    if (record.codeEntries() > 0) {
      its.add(Family.of(build, Tie.RELEASE, record.notes().code()));
      its.add(Family.of(build, Tie.OWNER, ""));
    }
    record.notes().mentioned().forEach(name -> its.add(Family.named(name)));
    String service = Gauges.serviceOf(record.status(0, 0));
    if (!service.isEmpty()) {
      its.add(Family.of(build, Tie.SERVICE, service));
      services.add(its.get(its.size() - 1));
    }
    long last = record.held().lastSequence();
    its.forEach(
        family -> families.computeIfAbsent(family, first -> new TreeMap<>()).put(last, build));
    Member member = new Member(last, record.codeEntries(), its);
    members.put(build, member);
    count(member, 1);
  }
}
