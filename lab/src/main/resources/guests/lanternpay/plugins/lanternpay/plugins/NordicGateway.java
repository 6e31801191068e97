package lanternpay.plugins;

import lanternpay.Currency;
import lanternpay.Gateway;

/** Takes kronor for a flat charge and a low rate. */
public final class NordicGateway implements Gateway {
  @Override
  public String name() {
    return "nordic";
  }

  @Override
  public Currency currency() {
    return Currency.SEK;
  }

  @Override
  public long surcharge(long amount) {
    return 4_000_000 + amount * 350;
  }
}
