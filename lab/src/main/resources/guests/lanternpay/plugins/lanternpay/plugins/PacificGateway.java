package lanternpay.plugins;

import lanternpay.Currency;
import lanternpay.Gateway;
import lanternpay.Money;

/** Takes yen at a high rate with a cap. */
public final class PacificGateway implements Gateway {
  @Override
  public String name() {
    return "pacific";
  }

  @Override
  public Currency currency() {
    return Currency.JPY;
  }

  @Override
  public long surcharge(long amount) {
    return Money.lesser(amount, 20_000) * 1_400;
  }
}
