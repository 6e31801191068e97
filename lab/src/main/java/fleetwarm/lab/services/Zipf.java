package fleetwarm.lab.services;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Deals out requests to routines by popularity. */
public final class Zipf {
  private static final double EXPONENT = 0.8;

  private Zipf() {}

  /**
   * Returns about {@code length} routine numbers in random order. Each routine gets its exact
   * share, not a random draw, so the least popular is never left out of a cycle.
   */
  public static List<Integer> deal(int routines, int length, Mix mix, Random order) {
    List<Integer> ranking = new ArrayList<>(IntStream.range(0, routines).boxed().toList());
    Collections.shuffle(ranking, new Random(mix.name().hashCode()));
    double total = IntStream.range(0, routines).mapToDouble(Zipf::weight).sum();
    List<Integer> dealt = new ArrayList<>();
    for (int rank = 0; rank < routines; rank++) {
      int share = (int) Math.max(1, Math.round(length * weight(rank) / total));
      dealt.addAll(Collections.nCopies(share, ranking.get(rank)));
    }
    Collections.shuffle(dealt, order);
    return dealt;
  }

  private static double weight(int rank) {
    return StrictMath.pow(rank + 1, -EXPONENT);
  }
}
