package fleetwarm.lab.stock.traffic;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;

/**
 * Requests for the samples orders and catalog, which serve the same price list and only read it.
 */
public final class PriceRequests {
  private static final int PRODUCTS = 2_000;
  private static final int CATEGORIES = 40;

  private final Dice dice;
  private final Lines lines = new Lines();

  private PriceRequests(Dice dice) {
    this.dice = dice;
  }

  public static Script cycle(Mix mix, int seed, int connection, int length) {
    var requests = new PriceRequests(new Dice(mix, 100 * seed + connection));
    while (requests.lines.count() < length) {
      requests.addOne();
    }
    return requests.lines.asCycle();
  }

  private void addOne() {
    dice.runOneOf(
        dice.weigh(29, 19, 49, () -> lines.add("GET /products/" + product())),
        dice.weigh(1, 1, 1, () -> lines.add("GET /products/" + (PRODUCTS + product()))),
        dice.weigh(40, 30, 30, () -> lines.add("GET /products?" + page())),
        dice.weigh(30, 50, 20, () -> lines.add("POST /quotes " + cart())));
  }

  private int product() {
    return 1 + dice.skewed(PRODUCTS);
  }

  private String page() {
    return "category=c" + dice.skewed(CATEGORIES) + "&page=" + dice.skewed(2);
  }

  private String cart() {
    return Lines.json(
        "{'email':'%s','lines':[%s]}",
        dice.oneIn(20) ? "bad" : "u" + dice.skewed(999) + "@example.org",
        Dice.repeat(dice.between(1, 6), ",", this::line));
  }

  private String line() {
    return Lines.json("{'id':%d,'count':%d}", product(), dice.between(1, 9));
  }
}
