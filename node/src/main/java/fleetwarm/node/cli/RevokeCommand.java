package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.store.Release;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Request;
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
              + " A name means all of one program's builds that have it, and later ones of the same code. A fingerprint means one build, or its whole release if that has no name.")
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
  private record Count(boolean isSaved, int confirmed, Set<String> problems) {
    Count and(long more) {
      return new Count(isSaved, confirmed + (int) more, problems);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    checkOptions(command);
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = surveyOfTheWanted(admin);
      RevokePlan plan = RevokePlan.of(survey, wanted);
      List<Build> builds = new ArrayList<>(plan.builds());
      revoke(admin, builds, out);
      checkOldLifts(builds);
      Survey all = revokeReleases(admin, plan.standIns(), survey);
      List<Build> missed = plan.missedIn(all);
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
      plan.checkLaterBuilds();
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

  private static void revoke(CacheAdmin admin, List<Build> builds, PrintWriter out)
      throws IOException, InterruptedException {
    for (Build build : builds) {
      admin.revoke(build);
      out.println("revoked " + Survey.title(build));
    }
    out.flush();
  }

  /** Nothing waits for a list of all builds, unless the nodes cannot search for digits. */
  private Survey surveyOfTheWanted(CacheAdmin admin) throws IOException, InterruptedException {
    Survey found = survey(admin, wanted);
    return found.builds().isEmpty() && Survey.mayBeDigits(wanted) ? survey(admin, "") : found;
  }

  private static Survey survey(CacheAdmin admin, String name)
      throws IOException, InterruptedException {
    return Survey.ofMajority(admin.status(name, /* hurries= */ true)).byMajority();
  }

  private void tellOfUnknownCode(Survey survey, List<Build> revoked, PrintWriter out) {
    for (Build build : survey.named(wanted)) {
      if (!RevokePlan.isAmong(revoked, build)) {
        out.printf(
            "kept %s, which has no code yet and may be another service's%n", Survey.title(build));
      }
    }
  }

  /**
   * Given a name or a release, it returns a survey of all builds from after the stand-ins were
   * revoked.
   */
  private Survey revokeReleases(CacheAdmin admin, Set<Hash> standIns, Survey first)
      throws IOException, InterruptedException {
    try {
      for (Hash standIn : standIns) {
        admin.revoke(new Build(standIn, 0, 0, 0, 0, 0, BuildNotes.NONE));
      }
      return first.named(wanted).isEmpty() && standIns.isEmpty() ? first : survey(admin, "");
    } catch (IOException e) {
      throw new IOException(
          "the revocation is saved, but may not cover later builds of this release, so run this again: "
              + e.getMessage(),
          e);
    }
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
      if (expected != null && count.confirmed() < expected) {
        count = count.and(countCold(admin, survey, builds));
      }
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

  /** Instances of a build with no code hear of no revocation, but say that they have no entries. */
  private long countCold(CacheAdmin admin, Survey survey, List<Build> revoked)
      throws InterruptedException {
    var told = admin.presence(survey.answering(), new Request.AskPresence(wanted, List.of()));
    Set<Hash> empty =
        told.presences().stream()
            .flatMap(presence -> presence.cohorts().stream())
            .map(Presence.Cohort::build)
            .collect(Collectors.toSet());
    return empty.isEmpty()
        ? 0
        : Fleet.of(admin.census(survey.answering())).stream()
            .filter(fleet -> empty.contains(fleet.fingerprint()))
            .mapToLong(fleet -> fleet.namesakesOf(wanted, revoked))
            .sum();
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
            .filter(build -> Release.of(build).mayHaveMoreNames())
            .filter(build -> !revoked.contains(build) && !build.notes().revoked())
            .filter(build -> Release.of(build).code().equals(Release.of(named).code()))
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
    List<String> former = retired.notes().formerReleases();
    return former.stream().anyMatch(key -> key.endsWith(Traits.releaseNamed(wanted)))
        || ((names.isEmpty() || names.contains(wanted))
            && (former.isEmpty() || former.contains("")));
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
            .filter(build -> !RevokePlan.isAmong(revoked, build) && mayHaveHadTheName(build))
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
