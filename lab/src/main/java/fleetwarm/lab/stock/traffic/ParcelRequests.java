package fleetwarm.lab.stock.traffic;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;

/** Requests for the parcels sample, which keeps no data. */
public final class ParcelRequests {
  private final Dice dice;
  private final Lines lines = new Lines();

  private ParcelRequests(Dice dice) {
    this.dice = dice;
  }

  /** Only connection 0 asks for insurance, whose price is the one thing that a redeploy changes. */
  public static Script cycle(Mix mix, int seed, int connection, int length) {
    var requests = new ParcelRequests(new Dice(mix, 100 * seed + connection));
    while (requests.lines.count() < length) {
      requests.addOne(connection == 0);
    }
    return requests.lines.asCycle();
  }

  private void addOne(boolean insures) {
    dice.runOneOf(
        dice.weigh(40, 55, 20, () -> lines.add("POST /parcels/quote " + shipment())),
        dice.weigh(25, 15, 45, () -> lines.add("POST /parcels/label " + shipment())),
        dice.weigh(25, 20, 25, () -> lines.add("GET /parcels/track/" + number())),
        dice.weigh(
            9,
            9,
            9,
            () ->
                lines.add(
                    insures
                        ? "GET /parcels/insurance?value=" + dice.between(1, 9_000)
                        : "GET /parcels/track/" + number())),
        dice.weigh(
            1,
            1,
            1,
            () -> lines.add("POST /parcels/" + dice.oneOf("quote {", "label []", "nowhere {}"))));
  }

  private String shipment() {
    return Lines.json(
        "{'from':%s,'to':%s,'ready':'2026-%02d-%02d','parcels':[%s]}",
        address(),
        address(),
        dice.between(1, 12),
        dice.between(1, 28),
        Dice.repeat(1 + dice.skewed(6), ",", this::parcel));
  }

  private String address() {
    return Lines.json(
        "{'name':'%s','street':'%s %d','postcode':'%d','country':'%s'}",
        dice.words(2, 3) + (dice.oneIn(20) ? " & <Sons>" : ""),
        dice.word(),
        dice.between(1, 200),
        dice.between(dice.oneIn(100) ? 1 : 10_000, 99_999),
        dice.oneOf("DE", "FR", "SE", "US", "JP"));
  }

  private String parcel() {
    return Lines.json(
        "{'contents':'%s','grams':%d,'centimetres':[%d,%d,%d]}",
        dice.words(1, 5),
        50 + dice.skewed(34_000),
        dice.between(10, 90),
        dice.between(5, 60),
        dice.between(1, 40));
  }

  private String number() {
    return "" + dice.between(100_000_000, 999_999_999);
  }
}
