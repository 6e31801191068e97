package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes what happens to a process: long quiet runs of calls, in which code is compiled, between
 * events that change what it bet on. {@code World.serve} reads the requests.
 */
final class Histories {
  private static final String ARGUMENTS =
      "0 1 2 3 5 8 13 -1 -7 31 100 65535 2147483647 -2147483648";

  private final Dice dice;
  private final Outline outline;

  Histories(Dice dice, Outline outline) {
    this.dice = dice;
    this.outline = outline;
  }

  History first() {
    Map<String, String> settings = new TreeMap<>();
    for (int i = 0; i < Outline.SETTINGS; i++) {
      settings.put("s" + i, dice.word("0 0 1 1 1 2 2 3"));
    }
    settings.put(History.SECRET, secret());
    settings.put(History.PUBLIC, dice.word("* * * s0"));
    List<String> requests = new ArrayList<>(List.of("fill 0 0"));
    extend(requests);
    return new History(settings, Outline.EDITIONS.get(0), requests);
  }

  /** Returns a history near enough that entries are installed, and far enough that some are not. */
  History relativeOf(History other) {
    Map<String, String> settings = new TreeMap<>(other.settings());
    for (int i = dice.below(3); i > 0; i--) {
      settings.put("s" + dice.below(Outline.SETTINGS), dice.word("0 1 2 3"));
    }
    settings.put(History.SECRET, secret());
    List<String> requests = new ArrayList<>();
    requests.add(
        dice.percent(75) ? "fill 0 0" : "fill " + dice.below(outline.classes.size()) + " 0");
    int kept = dice.between(1, other.requests().size());
    for (String request : other.requests().subList(1, kept)) {
      if (dice.percent(request.startsWith("call") ? 50 : 80)) {
        requests.add(dice.percent(5) ? event() : request);
      }
    }
    extend(requests);
    return new History(settings, dice.pick(Outline.EDITIONS), requests);
  }

  private void extend(List<String> requests) {
    for (int eras = dice.between(2, 5); eras > 0; eras--) {
      for (int events = dice.between(requests.size() > 1 ? 1 : 0, 2); events > 0; events--) {
        requests.add(event());
      }
      boolean varied = dice.percent(50);
      for (int calls = dice.between(3, 14); calls > 0; calls--) {
        String argument = varied ? dice.word(ARGUMENTS) : Integer.toString(dice.below(3));
        requests.add("call " + dice.below(outline.entries.size()) + " " + argument);
      }
    }
  }

  private String event() {
    int kind = dice.below(500);
    if (kind == 0) {
      return "overflow 0 " + dice.below(4);
    }
    int shape = dice.percent(25) ? outline.makeable() - 1 : dice.below(outline.makeable());
    return switch (kind % 7) {
      case 0, 1 -> "phase " + dice.below(Outline.PHASES) + " 0";
      case 2, 3 -> "flip " + dice.below(outline.flags().size()) + " " + dice.word(ARGUMENTS);
      case 4, 5 -> "slot " + shape + " " + dice.below(Outline.SLOTS);
      default -> "fill " + shape + " 0";
    };
  }

  private String secret() {
    return "hunter" + dice.between(100_000, 999_999) + "x".repeat(dice.below(3));
  }
}
