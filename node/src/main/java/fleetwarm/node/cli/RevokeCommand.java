package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.CacheAdmin;
import fleetwarm.client.RetireException;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Roll;
import fleetwarm.protocol.Scope;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    sortOptions = false,
    description = {
      "Take a build's shared code out of every running instance, and let none take it again.",
      "Instances go on serving, and compile for themselves. Those that are cut off from the cache drop the code when they are back. "
          + "The exit status is 0 once the revocation is saved, every member has counted its instances, and all of those have dropped the code. Run it again to count them again."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm revoke --cache a:7400,b:7400,c:7400 pay-1.4.2",
      "  fleetwarm revoke --cache a:7400,b:7400,c:7400 --lift pay-1.4.2"
    })
final class RevokeCommand implements Callable<Integer> {
  private static final int POLL_MS = 100;

  /** However short the timeout, it waits so long to learn whether those who hung up come back. */
  private static final long RETURNS_MS = 2L * Roll.RETURN_MS;

  @Mixin CacheOptions cache = new CacheOptions();

  @Parameters(
      paramLabel = "BUILD",
      description = Survey.BUILD_HELP + " A name means all of one program's builds that have it.")
  String wanted = "";

  @Option(names = "--lift", description = "Let instances take the build's code again.")
  boolean lift;

  @Option(
      names = "--purge",
      description =
          "With --lift: retire the code in the same step, so that instances take only new code. It needs every member.")
  boolean purge;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "How long to wait for the instances. Default: 10s.")
  Duration timeout = Duration.ofSeconds(10);

  @Option(
      names = "--ended",
      paramLabel = "ADDRESS",
      split = ",",
      description =
          "The IP addresses at which you know all silent instances to have ended, as on a dead host. One that still answers counts all the same.")
  List<String> ended = new ArrayList<>();

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    if (purge && !lift) {
      throw new ParameterException(command, "--purge goes with --lift");
    }
    if (lift && !ended.isEmpty()) {
      throw new ParameterException(command, "--ended does not go with --lift");
    }
    for (String host : ended) {
      if (NetUtil.createByteArrayFromIpAddressString(host) == null) {
        throw new ParameterException(
            command, "--ended takes IP addresses, and '" + host + "' is none");
      }
    }
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = purge ? Survey.ofAll(admin) : Survey.ofMajority(admin.statusInAHurry());
      List<Build> builds = buildsIn(lift ? survey : survey.byMajority());
      if (lift) {
        builds.forEach(build -> Survey.checkMeansAll(wanted, build, "lift"));
        if (purge) {
          checkRevoked(builds);
        }
        for (Build build : builds) {
          out.println(lift(admin, survey, build));
        }
      } else {
        revoke(admin, survey, builds, out);
      }
    }
    return 0;
  }

  /** One release is a build for each collector and kind of heap that it runs with. */
  private List<Build> buildsIn(Survey survey) throws IOException {
    List<Build> named = survey.named(wanted);
    NodeStatus.checkOneService(named, wanted);
    long programs =
        named.stream()
            .map(build -> build.notes().textOf(Note.Kind.PROGRAM))
            .filter(main -> !main.isEmpty())
            .distinct()
            .count();
    return named.size() > 1 && programs <= 1 ? named : List.of(survey.find(wanted));
  }

  private void revoke(CacheAdmin admin, Survey survey, List<Build> builds, PrintWriter out)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    Muster muster = new Muster(ended);
    count(admin, survey.answering(), builds, muster, startNs);
    for (Build build : builds) {
      admin.revoke(build);
      out.println("revoked " + Survey.title(build));
    }
    out.flush();

    long savedNs = System.nanoTime();
    List<Address> all = survey.answers().stream().map(CacheAdmin.NodeAnswer::address).toList();
    do {
      Thread.sleep(POLL_MS);
      count(admin, all, builds, muster, startNs);
    } while (!muster.doubts().isEmpty()
        && msSince(savedNs)
            < Math.max(timeout.toMillis(), muster.expectsReturns() ? RETURNS_MS : 0));
    if (muster.gone() > 0) {
      out.printf(
          "not counted: %d of an earlier release that hung up within the last hour; any of those that is only cut off or out of heap keeps the code until it is back%n",
          muster.gone());
    }
    out.printf(
        "%d of %d instances in touch with the cache have dropped its shared code%n",
        muster.dropped(), muster.instances());
    out.flush();
    List<String> doubts = new ArrayList<>(muster.doubts());
    doubts.addAll(doubtsOfRetiredTwins(admin, survey, builds.get(0), startNs));
    if (!doubts.isEmpty()) {
      throw new IOException("the revocation is saved, but " + String.join("; and ", doubts));
    }
  }

  /** A retire drops a build's names, but takes no code out of its instances. */
  private List<String> doubtsOfRetiredTwins(
      CacheAdmin admin, Survey survey, Build named, long startNs) throws InterruptedException {
    if (!named.notes().names().contains(wanted)) {
      return List.of();
    }
    String owner = Scope.ownerOf(named.fingerprint());
    List<Build> nameless =
        survey.builds().stream()
            .filter(build -> Epochs.followsARetire(build.epoch()) && !OldAotCaches.include(build))
            .filter(build -> build.notes().names().isEmpty() && !build.notes().revoked())
            .filter(build -> Scope.ownerOf(build.fingerprint()).equals(owner))
            .toList();
    List<String> doubts = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (Build twin : nameless) {
      Muster muster = new Muster(ended);
      long askedAtMs = msSince(startNs);
      List<Roll> rolls = admin.rolls(survey.answering(), twin.fingerprint(), problems::add);
      muster.take(twin, rolls, problems, askedAtMs);
      if (muster.instances() > muster.dropped()) {
        doubts.add(
            "instances still run the retired build "
                + twin.fingerprint()
                + ", which may have had this name; revoke that too, or give the fingerprints that you mean");
      }
      if (!problems.isEmpty()) {
        doubts.add(
            "the instances of retired builds could not be counted (" + problems.get(0) + ")");
        break;
      }
    }
    return doubts;
  }

  /** Before any is purged, since what is left of a name would still be served. */
  private static void checkRevoked(List<Build> builds) throws IOException {
    for (Build build : builds) {
      if (!build.notes().revoked()) {
        throw new IOException(
            Survey.title(build)
                + " is not revoked, so nothing is purged; run 'fleetwarm revoke' first");
      }
    }
  }

  private String lift(CacheAdmin admin, Survey survey, Build build)
      throws IOException, InterruptedException {
    String title = Survey.title(build);
    if (!purge) {
      admin.lift(build, survey.cluster());
      return build.notes().revoked()
          ? "lifted the revocation of " + title
          : title + " is not revoked";
    }
    try {
      admin.purge(build.fingerprint());
      return "retired the code of " + title + ", and lifted its revocation";
    } catch (RetireException e) {
      String colon = e.fate() == RetireException.Fate.SPARED ? " " : ": ";
      throw new IOException(title + colon + e.getMessage(), e);
    }
  }

  private static void count(
      CacheAdmin admin, List<Address> nodes, List<Build> builds, Muster muster, long startNs)
      throws InterruptedException {
    muster.beginRound();
    for (Build build : builds) {
      long askedAtMs = msSince(startNs);
      List<String> problems = new ArrayList<>();
      muster.take(
          build, admin.rolls(nodes, build.fingerprint(), problems::add), problems, askedAtMs);
    }
  }

  private static long msSince(long ns) {
    return Duration.ofNanos(System.nanoTime() - ns).toMillis();
  }
}
