package fleetwarm.lab.stock.traffic;

import fleetwarm.lab.services.Mix;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded, uneven choices. */
final class Dice {
  private static final List<String> SMALL_WORDS =
      List.of("the", "of", "and", "to", "a", "in", "is", "for", "with", "that");
  private static final List<String> SYLLABLES =
      List.of(
          "ba", "cor", "den", "el", "fi", "gan", "hol", "is", "ka", "lum", "mer", "no", "pra",
          "ril", "sto", "tu", "ven", "wal");
  private static final List<String> ENDINGS =
      List.of("", "", "", "s", "ing", "ed", "ation", "ly", "ness");
  private static final int VOCABULARY = 4_000;

  private final Random random;
  private final Mix mix;

  Dice(Mix mix, int seed) {
    this.random = new Random(31L * seed + mix.name().hashCode());
    this.mix = mix;
  }

  /** Both ends included. */
  int between(int least, int most) {
    return least + random.nextInt(most - least + 1);
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** A number below the bound, each about as likely as the inverse of its rank. */
  int skewed(int bound) {
    return (int) StrictMath.pow(bound + 1, random.nextDouble()) - 1;
  }

  /** The first choices are the likelier. */
  String oneOf(String... choices) {
    return choices[skewed(choices.length)];
  }

  /** Takes a weight for each mix, in their order. */
  Choice weigh(int retail, int travel, int gaming, Runnable action) {
    return new Choice(List.of(retail, travel, gaming).get(mix.ordinal()), action);
  }

  record Choice(int weight, Runnable action) {}

  void runOneOf(Choice... choices) {
    int left = random.nextInt(Stream.of(choices).mapToInt(Choice::weight).sum());
    for (Choice choice : choices) {
      left -= choice.weight();
      if (left < 0) {
        choice.action().run();
        return;
      }
    }
  }

  /** A made-up word. A few have a letter beyond ASCII, or beyond Latin-1. */
  String word() {
    int rank = skewed(VOCABULARY) + SYLLABLES.size();
    StringBuilder word = new StringBuilder(rank % 397 == 0 ? "ł" : rank % 89 == 0 ? "é" : "");
    for (int left = rank; left > 0; left /= SYLLABLES.size()) {
      word.append(SYLLABLES.get(left % SYLLABLES.size()));
    }
    return word + ENDINGS.get(rank % ENDINGS.size());
  }

  String words(int least, int most) {
    return repeat(
        between(least, most),
        " ",
        () -> oneIn(3) ? SMALL_WORDS.get(skewed(SMALL_WORDS.size())) : word());
  }

  static String repeat(int times, String separator, Supplier<String> part) {
    return Stream.generate(part).limit(times).collect(Collectors.joining(separator));
  }
}
