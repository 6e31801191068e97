package fleetwarm.node.serve;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import fleetwarm.node.serve.Tallies.Tally;
import fleetwarm.node.store.Listing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Ranks the variants of one routine for one cohort.
 *
 * <p>A variant scores the share of reporters that could install it, halved if only other cohorts
 * published it. How many published it only breaks ties, so odd publishers gain nothing by numbers
 * once anybody has rejected their code. A pack keeps one place for the newest variant that nobody
 * has reported on: it comes from an instance that could use none of the others.
 *
 * <p>A variant that nearly all install keeps the others out, but not a later one that nobody has
 * rejected. Its installs may be from before a seeder compiled the routine again.
 */
final class Ranking {
  /** The share of a variant with no reports, which counts as one report. */
  private static final double PRIOR = 0.7;

  private static final int PLACES = 2;
  private static final int CONTESTED_PLACES = 3;
  private static final int INSTALLS_TO_TRUST = 3;
  private static final int INSTALLS_PER_REJECTION = 20;

  private static final Comparator<Variant> BEST_FIRST =
      comparingDouble(Variant::score)
          .thenComparing(comparingInt(variant -> variant.listings().size()))
          .thenComparing(comparingLong(variant -> variant.first().variant()))
          .reversed();

  /** The entries that have the same code and claims. */
  record Variant(List<Listing> listings, boolean ofCohort, Tally tally) {
    Listing first() {
      return listings.get(0);
    }

    double score() {
      return (tally.installs() + PRIOR) / (tally.reports() + 1) / (ofCohort ? 1 : 2);
    }

    long arrival() {
      return listings.stream().mapToLong(Listing::arrival).max().orElseThrow();
    }

    long debut() {
      return listings.stream().mapToLong(Listing::arrival).min().orElseThrow();
    }

    boolean isTrusted() {
      return tally.installs() >= INSTALLS_TO_TRUST + INSTALLS_PER_REJECTION * tally.rejections();
    }
  }

  private final String cohort;
  private final Tallies tallies;
  private final long reseedArrival;

  /**
   * @param reseedArrival the {@link Listing#arrival} of the latest call to seed the build again, or
   *     -1. What the cohort has published since then comes first.
   */
  Ranking(String cohort, Tallies tallies, long reseedArrival) {
    this.reseedArrival = reseedArrival;
    this.cohort = cohort;
    this.tallies = tallies;
  }

  /** The ranking that every node has before any report. */
  Ranking withoutReports() {
    return new Ranking(cohort, new Tallies(null), reseedArrival);
  }

  /** All variants of a routine, the best first. */
  List<Variant> rank(List<Listing> routine) {
    Map<Long, List<Listing>> byVariant = new LinkedHashMap<>();
    for (Listing listing : routine) {
      byVariant.computeIfAbsent(listing.variant(), id -> new ArrayList<>()).add(listing);
    }
    List<Variant> variants = new ArrayList<>();
    byVariant.forEach(
        (id, listings) -> {
          listings.sort(Comparator.comparing(listing -> !isOfCohort(listing)));
          variants.add(new Variant(listings, isOfCohort(listings.get(0)), tallies.of(id)));
        });
    variants.sort(Comparator.comparing(this::isReseeded).reversed().thenComparing(BEST_FIRST));
    return variants;
  }

  private boolean isReseeded(Variant variant) {
    return reseedArrival >= 0 && variant.ofCohort() && variant.arrival() > reseedArrival;
  }

  /** The one to four variants of a routine that go in a pack, the best first. */
  List<Variant> choose(List<Listing> routine) {
    List<Variant> ranked = rank(routine);
    Variant best = ranked.get(0);
    if (best.ofCohort() && best.isTrusted()) {
      Variant newest =
          ranked.stream()
              .filter(variant -> variant.ofCohort() && variant.tally().rejections() == 0)
              .filter(variant -> variant.debut() > best.debut())
              .max(comparingLong(Variant::debut))
              .orElse(null);
      return newest == null ? List.of(best) : List.of(best, newest);
    }
    boolean contested = ranked.stream().anyMatch(variant -> variant.tally().rejections() > 0);
    if (!contested && best.ofCohort()) {
      ranked.removeIf(variant -> !variant.ofCohort());
    }
    int places = Math.min(ranked.size(), contested ? CONTESTED_PLACES : PLACES);
    List<Variant> chosen = new ArrayList<>(ranked.subList(0, places));
    ranked.subList(places, ranked.size()).stream()
        .max(
            Comparator.comparing((Variant variant) -> variant.tally().reports() == 0)
                .thenComparing(Variant::ofCohort)
                .thenComparingLong(Variant::arrival))
        .ifPresent(chosen::add);
    return chosen;
  }

  boolean isOfCohort(Listing listing) {
    return listing.cohort().equals(cohort);
  }
}
