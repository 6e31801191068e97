package lanternpay;

/** The gateway for every currency that no plugin has taken over. */
final class HouseGateway implements Gateway {
  private static final int RATE = Settings.of("house").number("rate", 900);

  @Override
  public String name() {
    return "house";
  }

  @Override
  public Currency currency() {
    return Currency.USD;
  }

  @Override
  public long surcharge(long amount) {
    return amount * RATE;
  }
}
