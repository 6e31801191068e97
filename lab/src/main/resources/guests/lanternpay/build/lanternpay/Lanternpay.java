package lanternpay;

/**
 * A payments API. A request is one line of words:
 *
 * <pre>
 * authorize|capture|refund|exchange PROGRAMME CARD AMOUNT CURRENCY online|store ITEMS
 * settle              closes the batch and reports its totals
 * plugin NAME         loads a gateway and routes its currency through it
 * flag NAME on|off    flips a feature
 * </pre>
 */
public final class Lanternpay {
  private static final Programmes PROGRAMMES = new Programmes();
  private static final Gateways GATEWAYS = new Gateways();
  private static final Ledger LEDGER = new Ledger();

  static {
    if (Instance.EXTRA_GATEWAY != null) {
      GATEWAYS.install(Instance.EXTRA_GATEWAY);
    }
  }

  private Lanternpay() {}

  public static String handle(String request) {
    String[] words = request.split(" ");
    try {
      return switch (words[0]) {
        case "authorize" -> authorize(payment(words));
        case "capture" -> capture(payment(words));
        case "refund" -> refund(payment(words));
        case "exchange" -> exchange(payment(words));
        case "settle" -> LEDGER.settle();
        case "plugin" -> "installed " + GATEWAYS.install(words[1]).name();
        case "flag" -> Features.set(words[1], words[2].equals("on"));
        default -> throw new BadRequest("unknown operation " + words[0]);
      };
    } catch (BadRequest e) {
      return "rejected: " + e.getMessage();
    }
  }

  private static String authorize(Payment payment) {
    payment.programme.authorize(payment);
    if (payment.risk > Instance.RISK_LIMIT) {
      return Receipt.of("declined", payment);
    }
    payment.account.hold(payment.amount);
    return Receipt.of("approved", payment);
  }

  private static String capture(Payment payment) {
    payment.programme.capture(payment);
    boolean covered = payment.account.capture(payment.amount);
    LEDGER.book(payment.amount, payment.fee);
    return Receipt.of(covered ? "captured" : "forced", payment);
  }

  private static String refund(Payment payment) {
    payment.programme.refund(payment);
    payment.account.refund(payment.amount);
    LEDGER.book(-payment.amount, payment.fee);
    return Receipt.of("refunded", payment);
  }

  private static String exchange(Payment payment) {
    payment.programme.exchange(payment);
    LEDGER.book(0, payment.fee);
    long proceeds = payment.currency.toHome(payment.amount - payment.fee);
    return Receipt.of("exchanged", payment) + " home=" + proceeds;
  }

  private static Payment payment(String[] words) {
    if (words.length != 7) {
      throw new BadRequest("a payment has 7 words, not " + words.length);
    }
    Currency currency = Currency.of(words[4]);
    return new Payment(
        PROGRAMMES.get(Integer.parseInt(words[1])),
        LEDGER.use(Integer.parseInt(words[2])),
        Long.parseLong(words[3]),
        currency,
        words[5].equals("online"),
        Integer.parseInt(words[6]),
        GATEWAYS.serving(currency));
  }
}
