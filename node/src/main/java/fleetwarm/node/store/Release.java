package fleetwarm.node.store;

import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is known of a build's release. A <em>release</em> is one owner's code under one name, or
 * under none. It has a build for each kind of processor, collector and heap that it runs with.
 *
 * <p>The code is the digest in the build's traits. So is the name, if the fingerprint holds one.
 * Otherwise, as with clients of cd585b2e, the build is of a release for each name that it was
 * given. Where publishers tell no digest, a service's name with a version stands for the code.
 *
 * <p>What takes something away goes by {@link #isThatOf}, and what keeps it by {@link #mayHold}.
 */
public final class Release {
  private final Hash build;
  private final String owner;
  private final boolean hasCode;
  private final boolean isNameInFingerprint;
  private final String code;
  private final List<String> names;
  private final List<String> bareNames;
  private final List<String> keys;

  /** The names that are given once. Another JDK or agent may digest their code otherwise. */
  private final List<String> versions;

  private final List<String> programs;

  private Release(Hash build, boolean hasCode, BuildNotes notes) {
    this.build = build;
    this.hasCode = hasCode;
    owner = Scope.ownerOf(build);
    programs = notes.programs().stream().filter(main -> !main.isEmpty()).toList();
    String told = notes.code();
    isNameInFingerprint = Traits.isNamed(told);
    if (isNameInFingerprint) {
      code = told.substring(0, told.lastIndexOf(' '));
      names = List.of(told.substring(code.length()));
    } else {
      code = told;
      names = notes.names().stream().map(Traits::releaseNamed).toList();
    }
    bareNames =
        isNameInFingerprint
            ? names
            : notes.names().stream().filter(this::standsForCode).map(Traits::releaseNamed).toList();
    versions =
        notes.names().stream()
            .filter(name -> BuildName.namesAService(name) && BuildName.isGivenOnce(name))
            .map(Traits::releaseNamed)
            .toList();
    if (told.isEmpty()) {
      keys = bareNames;
    } else {
      keys = names.isEmpty() ? List.of(code) : names.stream().map(code::concat).toList();
    }
  }

  public static Release of(Build build) {
    return new Release(build.fingerprint(), build.entries() > 0, build.notes());
  }

  /** Whether a build of this name can be of only one service, by its key or by that name. */
  public static boolean tellsService(Hash build, String name) {
    return !Scope.ownerOf(build).isEmpty() || BuildName.namesAService(name);
  }

  private boolean standsForCode(String name) {
    return BuildName.hasVersion(name) && tellsService(build, name);
  }

  /** The same for the builds of one release. A build whose release is not known has its own. */
  public String id() {
    return keys.isEmpty() ? build.toString() : owner + keys.get(0);
  }

  /** With the owner, each names a release that the build is surely of. */
  public List<String> keys() {
    return keys;
  }

  /**
   * The {@link StandIns} whose revocation covers the build: those of its keys, and those of a name
   * that was revoked while its code was not known.
   */
  public List<Hash> standIns() {
    Stream<String> undigested =
        code.isEmpty() ? keys.stream().flatMap(this::undigested) : Stream.of();
    return Stream.concat(Stream.concat(keys.stream(), bareNames.stream()), undigested)
        .distinct()
        .map(key -> StandIns.of(build, key))
        .toList();
  }

  /** The keys of a program's builds with this name that tell no digest, as up to 160ad050. */
  private Stream<String> undigested(String bareName) {
    return programs.stream().map(main -> "program " + main + bareName);
  }

  /** The keys that the build would have, if it had told no digest of its code. */
  public List<String> bareNames() {
    return bareNames;
  }

  /** The digest of the build's code, or the empty string. */
  public String code() {
    return code;
  }

  /** Whether the build can never be of a release with another name. */
  public boolean isNameInFingerprint() {
    return isNameInFingerprint;
  }

  /**
   * The keys to revoke for its release of this name; none if that is not known. The empty string
   * means no name.
   */
  public List<String> keysNamed(String name) {
    if (name.isEmpty()) {
      return names.isEmpty() ? keys : List.of();
    }
    String bare = Traits.releaseNamed(name);
    return Stream.of(
            keys.stream().filter(key -> key.endsWith(bare)),
            !code.isEmpty() && standsForCode(name) ? undigested(bare) : Stream.<String>of(),
            versions.stream().filter(bare::equals))
        .flatMap(each -> each)
        .distinct()
        .toList();
  }

  /** Whether the build has no code yet, and so may be of any release with its name. */
  public boolean hasOnlyAName() {
    return !hasCode && code.isEmpty() && !names.isEmpty();
  }

  /** Whether both builds are surely of one release. */
  public boolean isThatOf(Release other) {
    return build.equals(other.build)
        || (owner.equals(other.owner) && !Collections.disjoint(keys, other.keys));
  }

  /** The same, if this build is of no release beside the other's. */
  public boolean isOnlyThatOf(Release other) {
    return isThatOf(other) && other.keys.containsAll(keys);
  }

  /** Whether a pin of this build must keep the other. One with no code yet has nothing to lose. */
  public boolean mayHold(Release other) {
    if (isThatOf(other)) {
      return true;
    } else if (!owner.equals(other.owner) || (other.hasOnlyAName() && !hasOnlyAName())) {
      return false;
    } else if (code.isEmpty() || other.code.isEmpty()) {
      return !Collections.disjoint(names, other.names);
    }
    return !Collections.disjoint(versions, other.versions)
        || (code.equals(other.code) && (mayHaveMoreNames() || other.mayHaveMoreNames()));
  }

  /** The nodes list only a build's latest names. */
  public boolean mayHaveMoreNames() {
    return !isNameInFingerprint && names.size() >= BuildNotes.mostOf(Note.Kind.NAME);
  }
}
