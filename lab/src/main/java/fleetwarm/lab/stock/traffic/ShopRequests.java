package fleetwarm.lab.stock.traffic;

import static fleetwarm.lab.stock.traffic.Lines.json;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;
import java.util.Locale;
import java.util.stream.IntStream;

/** One store's browsing and orders. Each connection has its own store, so their order is free. */
public final class ShopRequests {
  private static final int CUSTOMERS = 20;
  private static final int PRODUCTS = 400;
  private static final int MOST_ORDERS = 8;

  private final Lines lines = new Lines();
  private final int[] ordersOf = new int[CUSTOMERS];
  private final Dice dice;
  private final String store;
  private int orders;

  private ShopRequests(Dice dice, int store) {
    this.dice = dice;
    this.store = "/stores/s" + store;
  }

  public static Script cycle(Mix mix, int seed, int store, int length) {
    return new ShopRequests(new Dice(mix, 1_000 * seed + store), store).write(length);
  }

  private Script write(int length) {
    IntStream.range(0, CUSTOMERS).forEach(this::register);
    while (lines.count() < length - CUSTOMERS) {
      dice.runOneOf(
          dice.weigh(250, 150, 150, () -> lines.add("GET /products/" + sku())),
          dice.weigh(200, 400, 50, this::browse),
          dice.weigh(180, 100, 300, this::place),
          dice.weigh(140, 150, 150, () -> lines.add("GET " + recentOrder())),
          dice.weigh(
              120,
              60,
              250,
              () ->
                  lines.add(
                      "POST "
                          + recentOrder()
                          + "/status/"
                          + dice.oneOf("PAID", "SHIPPED", "CANCELLED"))),
          dice.weigh(
              80,
              120,
              80,
              () ->
                  lines.add(
                      "GET " + customer(dice.skewed(CUSTOMERS)) + dice.oneOf("", "?latest=1"))),
          dice.weigh(25, 15, 15, () -> register(dice.skewed(CUSTOMERS))),
          dice.weigh(
              2,
              2,
              5,
              () ->
                  lines.add(
                      dice.oneOf(
                          "GET /products?category=FOOD",
                          "POST " + store + "/orders {",
                          "GET /nowhere"))));
    }
    IntStream.range(0, CUSTOMERS).forEach(this::forget);
    return lines.asCycle();
  }

  private void register(int customer) {
    lines.add(
        "PUT "
            + customer(customer)
            + json(
                " {'name':'%s','email':'c%d@example.org','address':{'street':'%d %s','city':'%s','country':'%s'}}",
                dice.words(2, 3),
                customer,
                dice.between(1, 200),
                dice.word(),
                dice.word(),
                dice.oneOf("DE", "FR", "PL", "SE")));
  }

  private void forget(int customer) {
    lines.add("DELETE " + customer(customer));
    ordersOf[customer] = 0;
  }

  private void browse() {
    lines.add(
        "GET /products?category="
            + dice.oneOf("BOOKS", "TOYS", "KITCHEN", "GARDEN", "MUSIC", "SPORTS", "TOOLS", "TRAVEL")
            + (dice.oneIn(3) ? "&name=" + dice.oneOf("amber", "ki", "lamp", "zinc") : "")
            + (dice.oneIn(2) ? "&below=" + dice.between(10, 90) : "")
            + "&page="
            + dice.skewed(3));
  }

  private void place() {
    int customer = dice.skewed(CUSTOMERS);
    if (++ordersOf[customer] > MOST_ORDERS) {
      forget(customer);
      register(customer);
    }
    String items =
        Dice.repeat(
            1 + dice.skewed(5),
            ",",
            () ->
                json(
                    "{'sku':'%s','quantity':%d}", sku(), dice.oneIn(150) ? 0 : 1 + dice.skewed(4)));
    lines.add(
        "POST "
            + store
            + json(
                "/orders {'reference':'o%05d','customer':'c%d','placed':'2026-%02d-%02d','items':[%s]}",
                dice.oneIn(100) ? orders : ++orders,
                customer,
                dice.between(1, 12),
                dice.between(1, 28),
                items));
  }

  private String recentOrder() {
    return String.format(
        Locale.ROOT, "%s/orders/o%05d", store, Math.max(0, orders - dice.skewed(8)));
  }

  private String customer(int customer) {
    return store + "/customers/c" + customer;
  }

  private String sku() {
    return "P" + (dice.oneIn(200) ? PRODUCTS : dice.skewed(PRODUCTS));
  }
}
