package fleetwarm.lab.stock.traffic;

import static fleetwarm.lab.stock.traffic.Lines.json;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Script;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.IntStream;

/** Charges, refunds, quotes and statements, for a few busy merchants and many quiet ones. */
public final class PaymentRequests {
  private static final int MERCHANTS = 60;
  private static final int SETTLE_EVERY = 40;
  private static final Instant START = Instant.parse("2026-03-27T08:00:00Z");

  private final Lines lines = new Lines();
  private final int[] openPayments = new int[MERCHANTS + 1];
  private final Dice dice;
  private int charges;

  private PaymentRequests(Dice dice) {
    this.dice = dice;
  }

  public static Script cycle(Mix mix, int seed, int length) {
    return new PaymentRequests(new Dice(mix, seed)).write(length);
  }

  private Script write(int length) {
    IntStream.rangeClosed(1, MERCHANTS).forEach(this::onboard);
    while (lines.count() < length - MERCHANTS) {
      dice.runOneOf(
          dice.weigh(700, 450, 850, this::charge),
          dice.weigh(80, 120, 30, this::refund),
          dice.weigh(100, 330, 20, this::quote),
          dice.weigh(100, 80, 60, this::statement),
          dice.weigh(
              2,
              2,
              6,
              () ->
                  lines.add(
                      dice.oneOf(
                          "{\"type\":\"charge\",",
                          "{\"type\":\"void\"}",
                          "{\"type\":\"refund\",\"percent\":\"all\"}"))));
    }
    IntStream.rangeClosed(1, MERCHANTS).forEach(this::settle);
    return lines.asCycle();
  }

  private void onboard(int merchant) {
    lines.add(
        json(
            "{'type':'onboard','merchant':%d,'name':'%s','email':'shop%d@example.com','currency':'%s'}",
            merchant, dice.words(1, 3), merchant, currency()));
  }

  private void charge() {
    int merchant = merchant();
    String items =
        Dice.repeat(
            1 + dice.skewed(6),
            ",",
            () ->
                json(
                    "{'sku':'%s-%d','quantity':%d,'price':%d.%02d}",
                    dice.oneOf("ABC", "KIT", "ZED"),
                    dice.between(100, 99_999),
                    dice.oneIn(200) ? 0 : 1 + dice.skewed(5),
                    dice.skewed(900),
                    dice.between(1, 99)));
    lines.add(
        json(
            "{'type':'charge','id':'pay-%d','merchant':%d,'at':'%s','payer':'%s','currency':'%s','method':%s,'items':[%s]%s}",
            dice.oneIn(300) ? charges : ++charges,
            merchant,
            START.plusSeconds(19L * lines.count()),
            "payer" + dice.skewed(20_000) + (dice.oneIn(150) ? "" : "@example.org"),
            currency(),
            method(),
            items,
            dice.oneIn(4) ? json(",'metadata':{'note':'%s'}", dice.words(1, 6)) : ""));
    if (++openPayments[merchant] == SETTLE_EVERY) {
      settle(merchant);
    }
  }

  private String method() {
    StringBuilder method = new StringBuilder();
    dice.runOneOf(
        dice.weigh(
            70,
            85,
            30,
            () ->
                method.append(
                    json(
                        "{'kind':'card','number':'%s','expires':'%d-%02d','present':%b}",
                        cardNumber(),
                        dice.oneIn(60) ? 2025 : dice.between(2027, 2031),
                        dice.between(1, 12),
                        dice.oneIn(3)))),
        dice.weigh(
            20,
            12,
            2,
            () ->
                method.append(
                    json(
                        "{'kind':'debit','iban':'%s%020d','holder':'%s'}",
                        dice.oneOf("DE", "FR", "NL"),
                        7_919L * dice.between(1, 999_999_999),
                        dice.words(2, 2)))),
        dice.weigh(
            10,
            3,
            68,
            () ->
                method.append(
                    json(
                        "{'kind':'wallet','provider':'%s','token':'%s'}",
                        dice.oneOf("Pocket", "Tap", "Coin", "Other"),
                        new UUID((long) dice.between(1, 999_999_999) << 32, charges)))));
    return method.toString();
  }

  /** Ends with its Luhn check digit, which now and then is wrong. */
  private String cardNumber() {
    String digits = dice.oneOf("4", "5") + Dice.repeat(14, "", () -> "" + dice.between(0, 9));
    int sum = dice.oneIn(100) ? 1 : 0;
    for (int i = 0; i < digits.length(); i++) {
      int value = (digits.charAt(i) - '0') * (i % 2 == 0 ? 2 : 1);
      sum += value / 10 + value % 10;
    }
    return digits + Math.floorMod(-sum, 10);
  }

  private void refund() {
    lines.add(
        json(
            "{'type':'refund','payment':'pay-%d','percent':%s}",
            charges - dice.skewed(60), dice.oneOf("100", "50", "10", "120")));
  }

  private void quote() {
    lines.add(
        json(
            "{'type':'quote','amount':%d.50,'from':'%s','to':'%s','instalments':%s,'first':'2026-%02d-%02d'}",
            dice.between(20, 4_000),
            currency(),
            dice.oneIn(200) ? "CHF" : currency(),
            dice.oneOf("3", "6", "1", "12", "24"),
            dice.between(1, 12),
            dice.between(1, 28)));
  }

  private void statement() {
    lines.add(
        json("{'type':'statement','merchant':%d,'limit':%d}", merchant(), 3 + dice.skewed(12)));
  }

  private void settle(int merchant) {
    lines.add(json("{'type':'settle','merchant':%d}", merchant));
    openPayments[merchant] = 0;
  }

  private int merchant() {
    return 1 + dice.skewed(MERCHANTS);
  }

  private String currency() {
    return dice.oneOf("EUR", "USD", "GBP", "SEK", "JPY");
  }
}
