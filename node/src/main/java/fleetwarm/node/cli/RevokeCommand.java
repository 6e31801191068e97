package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.store.RevokedReleases;
import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke",
    sortOptions = false,
    description = {
      "Take a build's shared code out of every running instance, for good.",
      "Instances go on serving, and compile for themselves. Those that are frozen or cut off drop the code when they are back. "
          + "The exit status is 0 once a majority of the nodes has saved the revocation. Run it again to count the instances again. To share code again, deploy under a new --name."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm revoke --cache a:7400,b:7400,c:7400 pay-1.4.2",
      "  fleetwarm revoke --cache a:7400,b:7400,c:7400 --expect 800 pay-1.4.2"
    })
final class RevokeCommand extends CacheCommand {
  private static final int POLL_MS = 100;

  /** An instance that is in touch drops its code within this time. */
  private static final Duration DROP_TIME = Duration.ofSeconds(2);

  @Parameters(
      paramLabel = "BUILD",
      description =
          Survey.BUILD_HELP
              + " A name means all of one program's builds that have it, and later ones of the same code.")
  String wanted = "";

  @Option(
      names = "--expect",
      paramLabel = "N",
      description =
          "Wait until N instances that run at once confirm that they have no shared code, and fail if they do not.")
  @Nullable Integer expected;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "How long to wait for those instances. Default: 10s.")
  Duration timeout = Duration.ofSeconds(10);

  @Option(
      names = {"--lift", "--purge"},
      hidden = true)
  boolean[] undoings = {};

  @Option(names = "--ended", hidden = true)
  List<String> ended = new ArrayList<>();

  /**
   * What one round of questions has shown.
   *
   * @param isSaved whether a majority has each build's revocation
   * @param problems why some nodes did not count
   */
  private record Count(boolean isSaved, int confirmed, Set<String> problems) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    checkOptions(command);
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = survey(admin, wanted);
      List<Build> builds = new ArrayList<>(buildsIn(survey));
      revoke(admin, builds, out);
      checkOldLifts(builds);
      Set<Hash> standIns = standInsFor(builds);
      Survey all = revokeReleases(admin, standIns, survey);
      List<Build> missed =
          all.builds().stream().filter(build -> isMissed(build, builds, standIns)).toList();
      revoke(admin, missed, out);
      builds.addAll(missed);
      tellOfUnknownCode(survey, builds, out);
      Count count = awaitCount(admin, survey, builds);
      out.printf(
          "instances that have confirmed: %d; any that is frozen or cut off drops the code when it is back%n",
          count.confirmed());
      count.problems().forEach(problem -> out.println("not counted at " + problem));
      out.flush();
      check(count);
      checkRetiredTwins(admin, all, builds);
      checkTwinsWithManyNames(all, builds);
    }
    return 0;
  }

  private void checkOptions(CommandLine command) {
    if (undoings.length > 0) {
      throw new ParameterException(
          command,
          "--lift and --purge are gone, as "
              + Revocation.IS_FINAL
              + ". 'fleetwarm retire' frees a revoked build's space.");
    } else if (!ended.isEmpty()) {
      throw new ParameterException(
          command,
          "--ended is gone, as revoke waits for no silent instance; give --expect with the number of those that run");
    } else if (expected != null && expected < 0) {
      throw new ParameterException(command, "--expect cannot be negative");
    }
  }

  /** The same main class makes builds one program's, unless their name is only a version. */
  private List<Build> buildsIn(Survey survey) throws IOException {
    NodeStatus.checkOneService(survey.named(wanted), wanted);
    List<Build> builds = survey.meant(wanted);
    long programs =
        builds.stream()
            .map(build -> build.notes().textOf(Note.Kind.PROGRAM))
            .filter(main -> !main.isEmpty())
            .distinct()
            .count();
    if (programs > 1 || !builds.stream().allMatch(this::isOfTheNamedService)) {
      Survey.checkOneRelease(builds, wanted);
    }
    return builds;
  }

  private boolean isOfTheNamedService(Build build) {
    return build.notes().names().contains(wanted)
        && !Releases.mayBeAnybodys(build)
        && !(Scope.ownerOf(build.fingerprint()).isEmpty() && BuildName.stemOf(wanted).isEmpty());
  }

  private static void revoke(CacheAdmin admin, List<Build> builds, PrintWriter out)
      throws IOException, InterruptedException {
    for (Build build : builds) {
      admin.revoke(build);
      out.println("revoked " + Survey.title(build));
    }
    out.flush();
  }

  private static Survey survey(CacheAdmin admin, @Nullable String wanted)
      throws IOException, InterruptedException {
    return Survey.ofMajority(Survey.ask(admin, wanted, /* hurries= */ true)).byMajority();
  }

  private void tellOfUnknownCode(Survey survey, List<Build> revoked, PrintWriter out) {
    for (Build build : survey.named(wanted)) {
      if (!isAmong(revoked, build)) {
        out.printf(
            "kept %s, which has no code yet and may be another service's%n", Survey.title(build));
      } else if (Releases.hasOnlyAName(build)) {
        out.printf(
            "%s has no code yet, so the nodes cannot tell its later builds%n", Survey.title(build));
      }
    }
  }

  /** Given a name, they stand for the later builds of the same code and name. */
  private Set<Hash> standInsFor(List<Build> revoked) {
    return revoked.stream()
        .filter(build -> build.notes().names().contains(wanted))
        .filter(build -> Traits.isNamed(build.notes().code()))
        .map(build -> standIn(build, build.notes().code()))
        .collect(Collectors.toSet());
  }

  /** Given a name, it returns a survey of all builds from after the stand-ins were revoked. */
  private Survey revokeReleases(CacheAdmin admin, Set<Hash> standIns, Survey first)
      throws IOException, InterruptedException {
    try {
      for (Hash standIn : standIns) {
        admin.revoke(new Build(standIn, 0, 0, 0, 0, 0, BuildNotes.NONE));
      }
      return first.named(wanted).isEmpty() ? first : survey(admin, null);
    } catch (IOException e) {
      throw new IOException(
          "the revocation is saved, but may not cover later builds of this release, so run this again: "
              + e.getMessage(),
          e);
    }
  }

  /** Whether the nodes may let it pass: it has come since the first survey, or is retired. */
  private static boolean isMissed(Build build, List<Build> known, Set<Hash> standIns) {
    return !isAmong(known, build)
        && (standIns.contains(standIn(build, build.notes().code()))
            || standIns.contains(standIn(build, formerCodeOf(build))));
  }

  private static boolean isAmong(List<Build> builds, Build build) {
    return builds.stream().anyMatch(each -> each.fingerprint().equals(build.fingerprint()));
  }

  private static String formerCodeOf(Build build) {
    return build.notes().textOf(Note.Kind.FORMER_CODE);
  }

  private static Hash standIn(Build build, String release) {
    return RevokedReleases.standIn(build.fingerprint(), release);
  }

  private static void checkOldLifts(List<Build> builds) throws IOException {
    if (builds.stream().anyMatch(build -> build.notes().isLiftedOnAnOldNode())) {
      throw new IOException(
          "the revocation is saved, but nodes of cd585b2e have taken that release's --lift, and hand out the code: upgrade them");
    }
  }

  /** With no number to wait for, it gives the instances the time that they are promised. */
  private Count awaitCount(CacheAdmin admin, Survey survey, List<Build> builds)
      throws InterruptedException {
    long startNs = System.nanoTime();
    List<Address> all = survey.answers().stream().map(CacheAdmin.NodeAnswer::address).toList();
    Headcount headcount = new Headcount();
    while (true) {
      Count count = count(admin, all, builds, headcount);
      Duration waited = Duration.ofNanos(System.nanoTime() - startNs);
      boolean isEnough =
          expected == null ? waited.compareTo(DROP_TIME) >= 0 : count.confirmed() >= expected;
      if ((count.isSaved() && isEnough) || waited.compareTo(timeout) >= 0) {
        return count;
      }
      Thread.sleep(POLL_MS);
    }
  }

  private Count count(
      CacheAdmin admin, List<Address> nodes, List<Build> builds, Headcount headcount)
      throws InterruptedException {
    boolean isSaved = true;
    Set<String> problems = new TreeSet<>();
    for (Build build : builds) {
      long askedAtMs = nowMs();
      List<Confirmations> told = admin.confirmations(nodes, build.fingerprint(), problems::add);
      told.forEach(node -> headcount.take(node.agesMs(), askedAtMs, nowMs()));
      isSaved &= isAMajority(told.stream().filter(Confirmations::isRevoked).toList());
    }
    return new Count(isSaved, expected == null ? headcount.all() : headcount.atOnce(), problems);
  }

  private static long nowMs() {
    return Duration.ofNanos(System.nanoTime()).toMillis();
  }

  private static boolean isAMajority(List<Confirmations> nodes) {
    return nodes.stream()
        .map(Confirmations::member)
        .filter(member -> member.cluster() != 0)
        .distinct()
        .collect(Collectors.groupingBy(Member::cluster))
        .values()
        .stream()
        .anyMatch(members -> members.size() >= members.get(0).majority());
  }

  private void check(Count count) throws IOException {
    if (!count.isSaved()) {
      throw new IOException(
          "the revocation was acknowledged, but could not be read back from a majority; run this again");
    } else if (count.problems().stream().anyMatch(each -> each.endsWith(CacheAdmin.TOO_OLD))) {
      throw new IOException("the revocation is saved, but a node " + CacheAdmin.TOO_OLD);
    } else if (expected != null && count.confirmed() < expected) {
      throw new IOException(
          "the revocation is saved, but only %d of the %d expected instances have confirmed it; restart those that hang or are of an earlier release"
              .formatted(count.confirmed(), expected));
    }
  }

  /**
   * Clients whose fingerprint holds no name, as those of cd585b2e, can give one build many. The
   * nodes list only the latest.
   */
  private void checkTwinsWithManyNames(Survey survey, List<Build> revoked) throws IOException {
    Build named = revoked.get(0);
    String doubtful =
        survey.builds().stream()
            .filter(build -> build.notes().names().size() >= BuildNotes.mostOf(Note.Kind.NAME))
            .filter(build -> !revoked.contains(build) && !build.notes().revoked())
            .filter(build -> build.notes().code().equals(named.notes().code()))
            .filter(
                build ->
                    Scope.ownerOf(build.fingerprint()).equals(Scope.ownerOf(named.fingerprint())))
            .map(build -> build.fingerprint().toString())
            .collect(Collectors.joining(", "));
    if (!doubtful.isEmpty() && named.notes().names().contains(wanted)) {
      throw new IOException(
          "the revocation is saved, but the build "
              + doubtful
              + " has had more names than the nodes list, and may have had this one; revoke that too, or give the fingerprints that you mean");
    }
  }

  /** A seeder may have given it the name again, and saved no code. */
  private boolean mayHaveHadTheName(Build retired) {
    List<String> names = retired.notes().names();
    String code = formerCodeOf(retired);
    return (names.isEmpty() || names.contains(wanted))
        && (code.isEmpty() || code.endsWith(Traits.releaseNamed(wanted)));
  }

  /** A retire drops a build's names, but takes no code out of its instances. */
  private void checkRetiredTwins(CacheAdmin admin, Survey survey, List<Build> revoked)
      throws IOException, InterruptedException {
    Build named = revoked.get(0);
    String owner = Scope.ownerOf(named.fingerprint());
    Set<Hash> doubtful =
        survey.builds().stream()
            .filter(build -> Epochs.followsARetire(build.epoch()))
            .filter(build -> !build.notes().revoked())
            .filter(build -> !isAmong(revoked, build) && mayHaveHadTheName(build))
            .map(Build::fingerprint)
            .filter(fingerprint -> Scope.ownerOf(fingerprint).equals(owner))
            .collect(Collectors.toSet());
    if (doubtful.isEmpty() || !named.notes().names().contains(wanted)) {
      return;
    }
    String running =
        admin.census(survey.answering()).stream()
            .flatMap(census -> census.groups().stream())
            .map(Census.Group::fingerprint)
            .filter(doubtful::contains)
            .distinct()
            .map(Hash::toString)
            .collect(Collectors.joining(", "));
    if (!running.isEmpty()) {
      throw new IOException(
          "the revocation is saved, but instances still run the retired build "
              + running
              + ", which may have had this name; revoke that too, or give the fingerprints that you mean");
    }
  }
}
