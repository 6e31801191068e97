package fleetwarm.app.tiering;

import fleetwarm.claims.Claim;
import fleetwarm.runtime.model.Modules;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers "why is this routine cold?" in plain words. */
final class Explanation {
  private static final int MAX_ROUTINES = 40;
  private static final int MAX_BLOCKERS = 10;

  private final Modules modules;
  private final StringBuilder text = new StringBuilder();

  private Explanation(Modules modules) {
    this.modules = modules;
  }

  static String of(Modules modules, Collection<Unit> units, String filter) {
    Explanation explanation = new Explanation(modules);
    List<Unit> chosen =
        units.stream()
            .filter(unit -> unit.name.contains(filter))
            .filter(unit -> !filter.isEmpty() || (unit.routine != null && unit.installed == null))
            .sorted(
                Comparator.<Unit>comparingInt(unit -> -unit.heat).thenComparing(unit -> unit.name))
            .toList();
    if (filter.isEmpty()) {
      explanation.sumUp(units);
    }
    chosen.stream().limit(MAX_ROUTINES).forEach(explanation::describe);
    if (chosen.isEmpty()) {
      explanation.line(
          filter.isEmpty()
              ? "Every routine that has run has optimized code."
              : "No routine whose name contains \""
                  + filter
                  + "\" has run here or arrived from the cache.");
    } else if (chosen.size() > MAX_ROUTINES) {
      explanation.line("... and " + (chosen.size() - MAX_ROUTINES) + " more.");
    }
    explanation.listBlockers(units);
    return explanation.text.toString();
  }

  private void sumUp(Collection<Unit> units) {
    long run = units.stream().filter(unit -> unit.routine != null).count();
    long optimized = units.stream().filter(unit -> unit.installed != null).count();
    long cached =
        units.stream()
            .filter(unit -> unit.installed != null && unit.installed.offer != null)
            .count();
    line(
        "Of %d routines and loops that have run, %d are on cached code, %d on code compiled here,"
            .formatted(run, cached, optimized - cached));
    line("and " + (run - optimized) + " interpreted. The hottest of those come first.\n");
  }

  private void describe(Unit unit) {
    line(unit.name);
    Candidate installed = unit.installed;
    if (installed != null) {
      String origin = installed.offer == null ? "compiled here" : "from the cache";
      line("  runs code " + origin + ", under " + installed.ticket().claimCount() + " claims");
    } else if (unit.routine == null) {
      line(
          "  has not been called; its "
              + unit.offers.size()
              + " entries are checked at the first call");
    } else {
      line("  is interpreted: " + localState(unit));
      if (unit.candidates.isEmpty() && unit.lastFailure == null) {
        line("  the cache has supplied no entry for it");
      }
      unit.candidates.forEach(candidate -> blame("an entry waits until", candidate));
    }
    Candidate failure = unit.lastFailure;
    if (failure != null && failure.problem != null) {
      line("  earlier code was thrown away: " + failure.problem);
    } else if (failure != null) {
      blame("earlier code was refused or thrown away; it expected that", failure);
    }
  }

  private static String localState(Unit unit) {
    if (unit.uncompilable) {
      return "the optimizer cannot compile it";
    }
    return unit.queued
        ? "it is hot, and waits for the optimizer"
        : "it is not hot yet (heat " + unit.heat + ")";
  }

  private void blame(String lead, Candidate candidate) {
    Claim<Modules> claim = candidate.ticket().blocker();
    if (claim != null) {
      line("  " + lead + " " + claim.describe());
      line("    here, " + claim.observed(modules));
    }
  }

  private void listBlockers(Collection<Unit> units) {
    Map<Claim<Modules>, Integer> blocked = new HashMap<>();
    for (Unit unit : units) {
      Candidate candidate =
          unit.installed == null && !unit.candidates.isEmpty()
              ? unit.candidates.get(0)
              : unit.lastFailure;
      boolean cached = unit.installed != null && unit.installed.offer != null;
      Claim<Modules> claim =
          cached || candidate == null || candidate.offer == null
              ? null
              : candidate.ticket().blocker();
      if (claim != null) {
        blocked.merge(claim, 1, Integer::sum);
      }
    }
    if (!blocked.isEmpty()) {
      line("\nClaims that keep the most routines from cached code:");
    }
    blocked.entrySet().stream()
        .sorted(Map.Entry.<Claim<Modules>, Integer>comparingByValue().reversed())
        .limit(MAX_BLOCKERS)
        .forEach(
            entry ->
                line(
                    "  "
                        + entry.getValue()
                        + (entry.getValue() == 1 ? " expects that " : " expect that ")
                        + entry.getKey().describe()
                        + "; here, "
                        + entry.getKey().observed(modules)));
  }

  private void line(String words) {
    text.append(words).append('\n');
  }
}
