package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * What a pack holds: every routine's best variant, hottest routine first, then every routine's
 * second best, and so on. Nodes that hold the same entries and reports plan alike.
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

  private static final Comparator<Place> ORDER =
      Comparator.comparingInt(Place::choice)
          .thenComparing(Comparator.comparingLong(Place::hotness).reversed())
          .thenComparing(Place::name);

  static PackPlan of(Shelf shelf, BuildId build, Ranking ranking, int maxPlaces) {
    Queue<Place> lastFirst = new PriorityQueue<>(ORDER.reversed());
    long[] routines = {0};
    long[] entries = {0};
    shelf.forEachRoutine(
        build,
        routine -> {
          routines[0]++;
          entries[0] += routine.size();
          long hotness = hotness(routine, ranking);
          List<Ranking.Variant> chosen = ranking.choose(routine);
          for (int choice = 0; choice < chosen.size(); choice++) {
            lastFirst.add(new Place(choice, hotness, chosen.get(choice).first().name()));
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
