package fleetwarm.lab.stock.traffic;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;

/** Requests for the quotes sample, which keeps no data. */
public final class QuoteRequests {
  private final Dice dice;
  private final Lines lines = new Lines();

  private QuoteRequests(Dice dice) {
    this.dice = dice;
  }

  public static Script cycle(Mix mix, int seed, int connection, int length) {
    var requests = new QuoteRequests(new Dice(mix, 100 * seed + connection));
    while (requests.lines.count() < length) {
      requests.addOne();
    }
    return requests.lines.asCycle();
  }

  private void addOne() {
    dice.runOneOf(
        dice.weigh(40, 20, 60, () -> get(symbol())),
        dice.weigh(15, 30, 5, () -> get(symbol() + "/weeks?days=" + (7 + dice.skewed(200)))),
        dice.weigh(10, 5, 20, () -> get(symbol() + "/ticker?above=" + dice.skewed(1_500_000))),
        dice.weigh(25, 30, 8, () -> lines.add("POST /portfolio " + portfolio())),
        dice.weigh(8, 13, 5, () -> lines.add("GET /gap?one=" + symbol() + "&other=" + symbol())),
        dice.weigh(1, 1, 1, () -> get(dice.oneOf("unknown", symbol() + "/weeks?days=few"))),
        dice.weigh(1, 1, 1, () -> lines.add("POST /portfolio " + dice.oneOf("{}", "{"))));
  }

  private void get(String path) {
    lines.add("GET /quotes/" + path);
  }

  private String portfolio() {
    return Lines.json(
        "{'owner':'%s','holdings':[%s]}",
        dice.words(2, 3), Dice.repeat(1 + dice.skewed(20), ",", this::holding));
  }

  private String holding() {
    return Lines.json(
        "{'symbol':'%s','shares':%d}", dice.oneIn(60) ? "gone" : symbol(), 1 + dice.skewed(5_000));
  }

  private String symbol() {
    return dice.oneOf("ACME", "BOLT", "CRN", "DUNE", "EL", "FJORD") + dice.skewed(900);
  }
}
