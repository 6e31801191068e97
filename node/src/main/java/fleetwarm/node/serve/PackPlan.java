package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides what a pack holds: every routine's best variant, hottest routine first, then every
 * routine's second best, and so on. Nodes that hold the same entries and reports plan alike.
 */
final class PackPlan {
  private record Place(int choice, long hotness, Hash name) {}

  private static final Comparator<Place> ORDER =
      Comparator.comparingInt(Place::choice)
          .thenComparing(Comparator.comparingLong(Place::hotness).reversed())
          .thenComparing(Place::name);

  private PackPlan() {}

  static List<Hash> names(Shelf shelf, BuildId build, Ranking ranking) {
    List<Place> places = new ArrayList<>();
    shelf.forEachRoutine(
        build,
        routine -> {
          long hotness = hotness(routine, ranking);
          List<Ranking.Variant> chosen = ranking.choose(routine);
          for (int choice = 0; choice < chosen.size(); choice++) {
            places.add(new Place(choice, hotness, chosen.get(choice).first().name()));
          }
        });
    places.sort(ORDER);
    return places.stream().map(Place::name).toList();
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
