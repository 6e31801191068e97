package fleetwarm.lab.stock.traffic;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;

/** Requests for the routes sample, which keeps nothing that shows in an answer. */
public final class RouteRequests {
  private static final int CROSSINGS = 576;

  private final Dice dice;
  private final Lines lines = new Lines();

  private RouteRequests(Dice dice) {
    this.dice = dice;
  }

  public static Script cycle(Mix mix, int seed, int length) {
    var requests = new RouteRequests(new Dice(mix, seed));
    while (requests.lines.count() < length) {
      requests.addOne();
    }
    return requests.lines.asCycle();
  }

  private void addOne() {
    dice.runOneOf(
        dice.weigh(35, 50, 15, () -> ask("draw", 2)),
        dice.weigh(20, 30, 10, () -> ask("cover", 2)),
        dice.weigh(15, 10, 30, () -> ask("estimate", 2 + dice.skewed(8))),
        dice.weigh(30, 10, 45, () -> ask("dispatch", 2 + dice.skewed(8))));
  }

  /** A few name a crossing that the town does not have. */
  private void ask(String question, int stops) {
    lines.add(
        question
            + " "
            + Dice.repeat(
                stops,
                " ",
                () -> "" + (dice.oneIn(400) ? -1 : 37 * dice.skewed(CROSSINGS) % CROSSINGS)));
  }
}
