package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;

/**
 * What a pack holds: every routine's best variant, hottest routine first, then every routine's
 * second best, and so on. Nodes that hold the same entries and reports plan alike.
 *
 * <p>No two nodes plan with the same reports, and a download can go on at another node only as far
 * as their packs agree. So while reports would change the first variant of few routines, they only
 * decide which others follow.
 *
 * @param hasEveryRoutine if not, there were more than a plan has places, and the pack must go on
 *     with all that the build has
 * @param hasEveryEntry whether the ranking and the places left nothing out
 */
record PackPlan(
    List<Hash> names, PlanSample sample, boolean hasEveryRoutine, boolean hasEveryEntry) {
  private record Place(int choice, long hotness, Hash name) {
    /** The order among the spare variants matters little. */
    long key() {
      return choice == 0 ? name.prefix() : ~name.prefix();
    }
  }

  private static final int ROUTINES_PER_MOVE = 50;
  private static final int MOST_VARIANTS = 4;

  private static final Comparator<Place> ORDER =
      Comparator.comparingInt(Place::choice)
          .thenComparing(Comparator.comparingLong(Place::hotness).reversed())
          .thenComparing(Place::name);

  static PackPlan of(Shelf shelf, BuildId build, Ranking ranking, int maxPlaces) {
    Ranking common = ranking.withoutReports();
    long[] routines = {0};
    long[] moved = {0};
    PackPlan plan =
        of(
            shelf,
            build,
            ranking,
            maxPlaces,
            routine -> {
              List<Hash> chosen = namesOf(ranking.choose(routine));
              Hash usual = common.rank(routine).get(0).first().name();
              routines[0]++;
              moved[0] += usual.equals(chosen.get(0)) ? 0 : 1;
              return ledBy(usual, chosen);
            });
    return moved[0] * ROUTINES_PER_MOVE <= routines[0]
        ? plan
        : of(shelf, build, ranking, maxPlaces, routine -> namesOf(ranking.choose(routine)));
  }

  /** The last place stays the newest variant's. */
  private static List<Hash> ledBy(Hash first, List<Hash> chosen) {
    List<Hash> all = new ArrayList<>(chosen);
    all.remove(first);
    if (all.size() == MOST_VARIANTS) {
      all.remove(MOST_VARIANTS - 2);
    }
    all.add(0, first);
    return all;
  }

  private static List<Hash> namesOf(List<Ranking.Variant> variants) {
    return variants.stream().map(variant -> variant.first().name()).toList();
  }

  private static PackPlan of(
      Shelf shelf,
      BuildId build,
      Ranking ranking,
      int maxPlaces,
      Function<List<Listing>, List<Hash>> choiceOf) {
    Queue<Place> lastFirst = new PriorityQueue<>(ORDER.reversed());
    long[] routines = {0};
    long[] entries = {0};
    shelf.forEachRoutine(
        build,
        routine -> {
          routines[0]++;
          entries[0] += routine.size();
          long hotness = hotness(routine, ranking);
          List<Hash> chosen = choiceOf.apply(routine);
          for (int choice = 0; choice < chosen.size(); choice++) {
            lastFirst.add(new Place(choice, hotness, chosen.get(choice)));
            if (lastFirst.size() > maxPlaces) {
              lastFirst.remove();
            }
          }
        });
    return new PackPlan(
        lastFirst.stream().sorted(ORDER).map(Place::name).toList(),
        new PlanSample(lastFirst.stream().mapToLong(Place::key).toArray()),
        routines[0] <= maxPlaces,
        lastFirst.size() == entries[0]);
  }

  /** Most likely differs for another plan. If not, an older ranking stays in use. */
  long digest() {
    return names.stream().mapToLong(Hash::prefix).reduce(1, (sum, next) -> 31 * sum + next);
  }

  /** A routine that the cohort never compiled is cold for it, whatever others found. */
  private static long hotness(List<Listing> routine, Ranking ranking) {
    long own = -1;
    long any = 0;
    for (Listing listing : routine) {
      any = Math.max(any, listing.hotness());
      own = ranking.isOfCohort(listing) ? Math.max(own, listing.hotness()) : own;
    }
    return own >= 0 ? own : Long.MIN_VALUE + any;
  }
}
