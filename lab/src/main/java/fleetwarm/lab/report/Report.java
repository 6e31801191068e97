package fleetwarm.lab.report;

import static fleetwarm.lab.report.Markup.escape;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a rollout's results for programs, for a terminal and for a browser. */
public final class Report {
  private static final int FAILURES_SHOWN = 20;

  private static final String PAGE =
      """
      <!DOCTYPE html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width">
      <title>fleetwarm rollout</title>
      <style>
        body { font: 16px/1.5 sans-serif; color: #222; max-width: 880px; margin: 2em auto;
               padding: 0 1em }
        table { border-collapse: collapse; width: 100%%; margin: 2em 0 }
        th, td { padding: .25em .6em; border-bottom: 1px solid #e2e2e2; text-align: right }
        th { border-color: #222 }
        th:first-child, td:first-child { text-align: left }
        svg { margin-top: 1.5em }
        pre { white-space: pre-wrap }
        .passed { color: #166b2e } .failed { color: #b3261e } .note { color: #555; font-size: 14px }
      </style>
      <h1>fleetwarm rollout</h1>
      <p>%s
      <p class="%s"><strong>%s</strong>
      %s
      %s
      <p class="note">Once its timing has ended, an instance counts at the speed of its last seconds.
      The curve without the cache applies the mean of the cache-free sample to the same launches.
      %s
      <p class="note">"To full speed" counts an instance's loss until it holds 90%% of full speed, and
      is infinite if one never does. "While timed" counts all that each failed to serve in its run.
      %s
      %s
      </html>
      """;

  private Report() {}

  /**
   * Returns whether every instance answered rightly and ended cleanly, and nothing saved is lost.
   */
  public static boolean write(Results results, Path folder, PrintStream out) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("results.json"), results.toJson());
    Summary summary = new Summary(results);
    Phases phases = new Phases(results);
    Plots plots = new Plots(results);
    List<String> failures =
        Stream.concat(
                results.failed().stream()
                    .map(life -> life.role() + " " + life.setup() + ": " + life.failure()),
                results.audit().problems().stream())
            .limit(FAILURES_SHOWN)
            .toList();
    String capacity = plots.capacity();
    Files.writeString(folder.resolve("capacity.svg"), capacity);
    Files.writeString(
        folder.resolve("report.html"),
        PAGE.formatted(
            escape(results.plan() + machines(results) + events(results)),
            failures.isEmpty() ? "passed" : "failed",
            summary.verdict(),
            failures.isEmpty() ? "" : "<pre>" + escape(String.join("\n", failures)) + "</pre>",
            capacity,
            html(summary.fleet()),
            plots.spread(),
            html(summary.starts())
                + html(summary.byOwnSpeed())
                + html(summary.besideControls())
                + html(summary.coresSaved())
                + html(phases.ends())
                + html(phases.uses())
                + html(phases.slowest())
                + html(summary.groups())
                + html(summary.refusals())));

    for (var table :
        List.of(
            summary.starts(),
            summary.byOwnSpeed(),
            summary.besideControls(),
            summary.coresSaved(),
            phases.ends(),
            phases.uses(),
            phases.slowest(),
            summary.groups(),
            summary.refusals(),
            summary.fleet())) {
      print(table, out);
    }
    out.println("\nWrote " + folder.resolve("report.html"));
    failures.forEach(out::println);
    out.println(summary.verdict());
    return failures.isEmpty();
  }

  private static String machines(Results results) {
    int included = results.sharesIncluded().size();
    return included == results.shares()
        ? " Machines with instances: " + included + "."
        : " This is only share " + results.sharesIncluded() + " of " + results.shares() + ".";
  }

  /** The plot has only those that came while an instance was timed. */
  private static String events(Results results) {
    return results.marks().stream()
        .map(mark -> String.format(Locale.ROOT, " At %.1f s: %s.", mark.seconds(), mark.text()))
        .collect(Collectors.joining());
  }

  private static String html(List<List<String>> table) {
    StringBuilder html = new StringBuilder("<table>\n");
    for (int row = 0; row < table.size(); row++) {
      String cell = row == 0 ? "<th>" : "<td>";
      html.append("<tr>");
      table.get(row).forEach(text -> html.append(cell).append(escape(text)));
      html.append('\n');
    }
    return html + "</table>\n";
  }

  private static void print(List<List<String>> table, PrintStream out) {
    out.println();
    for (List<String> row : table) {
      String figures = row.stream().skip(1).map("%16s"::formatted).collect(Collectors.joining());
      out.printf("%-54s%s%n", row.get(0), figures);
    }
  }
}
