package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the builds that are akin to one without a look at all others. It lists each owner's builds
 * by program and by release, and reads only those that have changed since the last question. Any
 * thread may call it.
 */
final class Kinship {
  /** Of each kind of kin, so many of the latest can be a build's nearest. */
  static final int LATEST = 32;

  private enum Tie {
    OWNER,
    PROGRAM,
    RELEASE
  }

  private record Family(String owner, Tie tie, String text) {
    static Family of(Hash build, Tie tie, String text) {
      return new Family(Scope.ownerOf(build), tie, text);
    }
  }

  private record Member(long lastSequence, List<Family> families) {}

  private final Shelf shelf;
  private final Function<Holding, BuildRecord> records;

  /** Each family's builds, by their last record in the log. */
  private final Map<Family, NavigableMap<Long, Hash>> families = new HashMap<>();

  private final Map<Hash, Member> members = new HashMap<>();
  private long readTo = -1;

  Kinship(Shelf shelf, Function<Holding, BuildRecord> records) {
    this.shelf = shelf;
    this.records = records;
  }

  /** The builds of this one's owner that have saved code for a program, the latest first. */
  synchronized List<Holding> ofProgram(Hash build, String program) {
    catchUp();
    return latestOf(Family.of(build, Tie.PROGRAM, program)).map(shelf::build).toList();
  }

  /** The latest builds of its owner with its release, with its program, and of all. */
  synchronized List<Holding> near(Hash build, Traits traits) {
    catchUp();
    return Stream.of(
            Family.of(build, Tie.RELEASE, traits.release()),
            Family.of(build, Tie.PROGRAM, Objects.toString(traits.get(Traits.MAIN_CLASS), "")),
            Family.of(build, Tie.OWNER, ""))
        .flatMap(family -> latestOf(family).limit(LATEST))
        .distinct()
        .map(shelf::build)
        .toList();
  }

  private Stream<Hash> latestOf(Family family) {
    return families
        .getOrDefault(family, Collections.emptyNavigableMap())
        .descendingMap()
        .values()
        .stream();
  }

  private void catchUp() {
    for (Holding build : shelf.loggedAfter(readTo)) {
      Hash fingerprint = build.id().fingerprint();
      forget(fingerprint);
      if (build.entries() > 0) {
        enter(fingerprint, records.apply(build));
      }
      readTo = build.lastSequence();
    }
  }

  private void forget(Hash build) {
    Member member = members.remove(build);
    if (member != null) {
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
    long last = record.held().lastSequence();
    its.forEach(
        family -> families.computeIfAbsent(family, first -> new TreeMap<>()).put(last, build));
    members.put(build, new Member(last, its));
  }
}
