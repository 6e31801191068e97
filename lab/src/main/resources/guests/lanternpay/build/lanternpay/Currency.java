package lanternpay;

/** The currencies that payments arrive in. The home currency is USD. */
public enum Currency {
  USD(10_000),
  EUR(10_850),
  GBP(12_700),
  SEK(950),
  JPY(6_700);

  private final int homePerTenThousand;

  Currency(int usualRate) {
    homePerTenThousand = Settings.of("rates").number(name(), usualRate);
  }

  static Currency of(String code) {
    return switch (code) {
      case "USD" -> USD;
      case "EUR" -> EUR;
      case "GBP" -> GBP;
      case "SEK" -> SEK;
      case "JPY" -> JPY;
      default -> throw new BadRequest("unknown currency " + code);
    };
  }

  public long toHome(long amount) {
    return amount * homePerTenThousand / 10_000;
  }
}
