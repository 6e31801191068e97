package fleetwarm.lab.fuzz.generator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The random choices of one program. Each program also draws its own taste in constructs, so that
 * some lack a construct entirely and others are crowded with it.
 */
final class Dice {
  /** A construct with its usual share of the choices. */
  interface Weighted {
    int weight();
  }

  private static final int[] TASTES = {0, 1, 1, 1, 4};

  private final SplittableRandom random;
  private final Map<Object, Integer> tastes = new HashMap<>();

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  <T> T pick(List<T> options) {
    return options.get(below(options.size()));
  }

  /** Picks one of the words of a text. */
  String word(String words) {
    return pick(List.of(words.split(" ")));
  }

  /** Picks a construct by weight and taste. The first one is never missing. */
  <E extends Enum<E> & Weighted> E construct(E[] options) {
    int total = 0;
    E chosen = options[0];
    for (E option : options) {
      int taste =
          option == options[0]
              ? 1
              : tastes.computeIfAbsent(option, o -> TASTES[below(TASTES.length)]);
      int share = option.weight() * taste;
      total += share;
      if (below(total) < share) {
        chosen = option;
      }
    }
    return chosen;
  }
}
