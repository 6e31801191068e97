package fleetwarm.lab.rollout;

import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.rollout.Member.Seeding;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.support.LabException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Who starts when. Every machine works out the same plan, and takes its own share of it. */
final class Plan {
  private static final int CANARY_SEED = 1;
  private static final int MOST_INSTANCES = 40_000;
  private static final List<Oddity> ODDITIES =
      List.of(Oddity.DEBUG_FLAG, Oddity.EXTRA_PLUGIN, Oddity.OTHER_FEE);

  @Option(names = "--instances", description = "New instances, over all shares.")
  int instances = 4;

  @Option(names = "--over", description = "Seconds over which they start; 0 is at once.")
  double overSeconds;

  @Option(names = "--seconds", description = "How long each is kept busy and timed.")
  double busySeconds = 30;

  @Option(
      names = "--builds",
      split = ",",
      description = "Their builds, of 1 to 4. A generated service has only two.")
  List<Integer> builds = List.of(1);

  @Option(names = "--mixes", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  List<Mix> mixes = List.of(Mix.RETAIL);

  @Option(names = "--streams", description = "Different request streams in each mix.")
  int streams = 3;

  @Option(names = "--odd-percent", description = "New instances with odd settings.")
  int oddPercent;

  @Option(names = "--late-percent", description = "New instances that load a plugin once hot.")
  int latePercent;

  @Option(names = "--own-shards", description = "Give every instance its own shard number.")
  boolean ownShards;

  @Option(names = "--seeded", description = "Share 0 first runs a canary of each build and mix.")
  boolean seeded;

  @Option(
      names = "--seeded-builds",
      split = ",",
      description = "The canaries' builds, to roll out a next release (default: --builds).")
  @Nullable List<Integer> seededBuilds;

  @Option(
      names = "--seeders",
      description = "On the stock JVM: so many first new instances of each build and mix seed.")
  int seeders;

  @Option(names = "--auto-seed", description = "On the stock JVM: new instances have that option.")
  boolean autoSeed;

  @Option(names = "--running", description = "Instances that run before the rollout starts.")
  int running;

  @Option(names = "--running-builds", split = ",", description = "Their builds.")
  List<Integer> runningBuilds = List.of(1);

  @Option(names = "--running-odd-percent", description = "Those of them with odd settings.")
  int runningOddPercent;

  @Option(names = "--head-start", description = "Seconds for which they are busy beforehand.")
  double headStartSeconds = 30;

  @Option(
      names = "--controls",
      description = "Further starts without the cache, at random places among the new ones.")
  int controls;

  @Option(names = "--shares", description = "The number of machines that run instances.")
  int shares = 1;

  @Option(names = "--share", description = "Which of them this is, from 0.")
  int share;

  void check() {
    require(share >= 0 && share < shares, "--share must be from 0 to one less than --shares");
    require(instances >= shares, "every share needs at least one of the --instances");
    require(
        IntStream.of(instances, running, controls).allMatch(n -> n >= 0 && n <= MOST_INSTANCES),
        "--instances, --controls and --running may each be " + MOST_INSTANCES + " at most");
    require(
        Stream.of(builds, runningBuilds, canaryBuilds())
            .flatMap(List::stream)
            .allMatch(b -> b >= 1 && b <= 4),
        "the builds are 1 to 4");
    require(
        IntStream.of(oddPercent, latePercent, runningOddPercent).allMatch(p -> p >= 0 && p <= 100)
            && oddPercent + latePercent <= 100,
        "percentages lie between 0 and 100, also --odd-percent and --late-percent together");
    require(seeded || seededBuilds == null, "--seeded-builds needs --seeded");
    require(seeders == 0 || controls == 0, "a control could take the place of one of --seeders");
    require(seeders >= 0, "--seeders cannot be negative");
    require(streams >= 1, "--streams must be 1 or more");
    require(busySeconds >= 2, "--seconds must be 2 or more");
    require(overSeconds >= 0 && headStartSeconds >= 0, "a period cannot be negative");
  }

  List<Member> canaries() {
    List<Member> canaries = new ArrayList<>();
    for (int build : share == 0 ? canaryBuilds() : List.<Integer>of()) {
      for (Mix mix : mixes) {
        var variant = new Member.Variant(build, Oddity.NONE, new Traffic(mix, CANARY_SEED, false));
        canaries.add(new Member(Role.CANARY, variant, shard(canaries.size()), 0, Seeding.ALWAYS));
      }
    }
    return canaries;
  }

  List<Member> alreadyRunning() {
    List<Member.Variant> variants = variants(running, runningBuilds, runningOddPercent, 0);
    return mine(running)
        .mapToObj(
            i ->
                new Member(
                    Role.RUNNING,
                    variants.get(i),
                    shard(100 + starts() + i),
                    -headStartSeconds,
                    Seeding.NEVER))
        .toList();
  }

  /** This share's new instances and controls, in the order of their launch. */
  List<Member> fresh() {
    List<Member.Variant> variants = variants(starts(), builds, oddPercent, latePercent);
    List<Integer> lots = lots(starts(), controls);
    int seeding = seeders * builds.size() * mixes.size();
    Seeding rest = autoSeed ? Seeding.IF_CHOSEN : Seeding.NEVER;
    return mine(starts())
        .mapToObj(
            i ->
                new Member(
                    lots.get(i) < controls ? Role.CONTROL : Role.NEW,
                    variants.get(i),
                    shard(100 + i),
                    overSeconds * i / starts(),
                    i < seeding ? Seeding.ALWAYS : rest))
        .toList();
  }

  /** All of this share. */
  List<Member> members() {
    return Stream.of(canaries(), alreadyRunning(), fresh()).flatMap(List::stream).toList();
  }

  /** The most of this share's new instances that are busy at one time. */
  int busyAtOnce() {
    List<Member> fresh = fresh();
    double endOfFirst = fresh.get(0).launchSeconds() + busySeconds;
    return (int) fresh.stream().filter(member -> member.launchSeconds() <= endOfFirst).count();
  }

  /** The same on every share. */
  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%d new instances %s, %s. Builds %s, mixes %s, %d%% odd, %d%% with a late plugin, %s shard"
            + " numbers. Each is kept busy and timed for %.0f s.%s",
        instances,
        overSeconds == 0 ? "at once" : "over " + Math.round(overSeconds) + " s",
        (seeded ? "after canaries of builds " + canaryBuilds() : "without canaries")
            + (seeders == 0 ? "" : ", with " + seeders + " seeding for each build and mix")
            + (autoSeed ? ", with --auto-seed" : ""),
        builds,
        mixes.stream().map(Mix::cohort).toList(),
        oddPercent,
        latePercent,
        ownShards ? "their own" : "equal",
        busySeconds,
        running == 0
            ? ""
            : " Already running: %s of builds %s, %s%% odd."
                .formatted(running, runningBuilds, runningOddPercent));
  }

  /**
   * Builds, mixes and streams take turns. Odd and late instances fall at random places, and keep to
   * one stream, because each variant costs a run of the stock JVM.
   */
  private List<Member.Variant> variants(int count, List<Integer> ofBuilds, int odd, int late) {
    List<Integer> lots = lots(count, count);
    List<Member.Variant> variants = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int lot = lots.get(i);
      boolean isOdd = lot < count * odd / 100;
      boolean isLate = lot >= count - count * late / 100;
      int turn = i / ofBuilds.size();
      int stream = isOdd || isLate ? 0 : turn / mixes.size() % streams;
      variants.add(
          new Member.Variant(
              ofBuilds.get(i % ofBuilds.size()),
              isOdd ? ODDITIES.get(lot % ODDITIES.size()) : Oddity.NONE,
              new Traffic(mixes.get(turn % mixes.size()), CANARY_SEED + 1 + stream, isLate)));
    }
    return variants;
  }

  /** The numbers below {@code count}, in an order that is the same on every share. */
  private static List<Integer> lots(int count, int seed) {
    List<Integer> lots = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(lots, new Random(seed));
    return lots;
  }

  private int starts() {
    return instances + controls;
  }

  private List<Integer> canaryBuilds() {
    return seeded ? Objects.requireNonNullElse(seededBuilds, builds) : List.of();
  }

  private IntStream mine(int count) {
    return IntStream.range(0, count).filter(i -> i % shares == share);
  }

  private int shard(int number) {
    return Guest.FIRST_SHARD + (ownShards ? number : 0);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new LabException(message);
    }
  }
}
