package lanternpay;

import java.util.Arrays;

/** Which gateway serves which currency. */
final class Gateways {
  private final Gateway[] byCurrency = new Gateway[Currency.values().length];

  Gateways() {
    Arrays.fill(byCurrency, new HouseGateway());
  }

  Gateway serving(Currency currency) {
    return byCurrency[currency.ordinal()];
  }

  Gateway install(String pluginName) {
    Gateway gateway = (Gateway) Modules.create("lanternpay.plugins." + pluginName);
    byCurrency[gateway.currency().ordinal()] = gateway;
    return gateway;
  }
}
