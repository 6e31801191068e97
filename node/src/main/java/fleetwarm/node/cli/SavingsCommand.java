package fleetwarm.node.cli;

import static java.util.Comparator.comparingInt;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.store.Release;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Savings.Estimate;
import fleetwarm.protocol.Savings.Figures;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "savings",
    sortOptions = false,
    description = {
      "Show what shared code saves each running build, measured against its controls.",
      "The figures in brackets are 99%% confidence intervals."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm savings --cache a:7400,b:7400,c:7400 pay-1.4.1")
final class SavingsCommand implements Callable<Integer> {
  private record Row(
      String fingerprint,
      String service,
      String release,
      List<String> names,
      String verdict,
      String repair,
      int warm,
      int handingOver,
      int controls,
      int seeders,
      @Nullable Figures figures) {}

  @Mixin CacheOptions cache = new CacheOptions();

  @Parameters(paramLabel = "BUILD", arity = "0..1", description = Survey.BUILD_HELP)
  @Nullable String wanted;

  @Option(names = "--json", description = "Print one JSON object in place of text.")
  boolean json;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Survey survey;
    Map<Hash, Savings.Build> measured;
    try (CacheAdmin admin = cache.connect()) {
      survey = new Survey(Survey.ask(admin, wanted, /* hurries= */ false));
      measured = bestInformed(admin.savings(survey.answering()));
    }
    List<NodeStatus.Build> builds =
        wanted != null
            ? survey.findRelease(wanted)
            : survey.builds().stream()
                .filter(build -> measured.containsKey(build.fingerprint()))
                .toList();
    List<Row> rows = builds.stream().map(build -> rowOf(build, measured)).toList();
    PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
    if (json) {
      out.println(
          new GsonBuilder()
              .setPrettyPrinting()
              .serializeNulls()
              .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
              .create()
              .toJson(Map.of("builds", rows)));
    } else if (rows.isEmpty()) {
      out.println(
          "No instance has reported. Start a build's instances with --controls to measure it.");
    } else {
      builds.forEach(build -> print(rowOf(build, measured), build.notes().repair(), out));
      printTotals(builds, measured, out);
    }
    out.flush();
    return 0;
  }

  /** A node that has restarted or was cut off has heard of fewer instances. */
  private static Map<Hash, Savings.Build> bestInformed(List<Savings> answers) throws IOException {
    if (answers.isEmpty()) {
      throw new IOException("no node of this release has answered; see 'fleetwarm status'");
    }
    BinaryOperator<Savings.Build> larger =
        BinaryOperator.maxBy(comparingInt(Savings.Build::instances));
    Map<Hash, Savings.Build> best = new HashMap<>();
    for (Savings answer : answers) {
      answer.builds().forEach(build -> best.merge(build.fingerprint(), build, larger));
    }
    return best;
  }

  private static Row rowOf(NodeStatus.Build build, Map<Hash, Savings.Build> measured) {
    Hash fingerprint = build.fingerprint();
    Savings.Build savings =
        measured.getOrDefault(fingerprint, new Savings.Build(fingerprint, 0, 0, 0, 0, null));
    return new Row(
        fingerprint.toString(),
        build.service(),
        Release.of(build).id(),
        build.notes().names(),
        savings.verdict(),
        build.notes().repair().stage().label(),
        savings.warm(),
        savings.handingOver(),
        savings.controls(),
        savings.seeders(),
        savings.figures());
  }

  static void printTotals(
      List<NodeStatus.Build> builds, Map<Hash, Savings.Build> measured, PrintWriter out) {
    Releases.ofSeveral(builds, measured.keySet())
        .forEach(release -> printTotal(release, measured, out));
  }

  private static void printTotal(
      List<NodeStatus.Build> release, Map<Hash, Savings.Build> measured, PrintWriter out) {
    List<Figures> known =
        release.stream()
            .map(build -> rowOf(build, measured).figures())
            .filter(Objects::nonNull)
            .toList();
    out.printf(
        "%s: %d of its %d builds are measured%n",
        Releases.titleOf(release), known.size(), release.size());
    if (!known.isEmpty()) {
      print(
          out,
          "Cores saved by those",
          known.stream().mapToDouble(each -> each.netCores().value()).sum(),
          "");
    }
  }

  private static void print(Row row, Repair repair, PrintWriter out) {
    out.printf(
        "%.16s%s: %s, by %d warm instances, %d controls and %d seeders%n",
        row.fingerprint(),
        row.names().isEmpty() ? "" : " (" + row.names().get(0) + ")",
        row.verdict(),
        row.warm(),
        row.controls(),
        row.seeders());
    RepairWords.of(repair).ifPresent(words -> out.println("  " + words));
    if (row.handingOver() > 0) {
      out.println("  " + row.handingOver() + " of the warm instances hand over, or have done so.");
    }
    Figures figures = row.figures();
    if (figures == null) {
      out.println("  It takes five settled controls, and five warm instances with a like load.");
      return;
    }
    print(out, "Steady speed, in % of plain java's", figures.speed(), 100);
    print(out, "CPU seconds saved by a start", figures.startSeconds(), 1);
    print(out, "Cores saved by starts", figures.startCores(), "");
    print(out, "Cores saved by the steady speed", figures.steadyCores(), "");
    print(out, "Cores spent on seeders", figures.seederCores(), "");
    print(out, "Cores spent on controls", figures.controlCores(), "");
    print(out, "Cores saved in all", figures.netCores(), 1);
  }

  private static void print(PrintWriter out, String what, Estimate estimate, int scale) {
    String interval =
        String.format(
            Locale.ROOT, "  (%.1f to %.1f)", scale * estimate.low(), scale * estimate.high());
    print(out, what, scale * estimate.value(), interval);
  }

  private static void print(PrintWriter out, String what, double figure, String interval) {
    out.printf(Locale.ROOT, "  %-34s %7.1f%s%n", what, figure, interval);
  }
}
